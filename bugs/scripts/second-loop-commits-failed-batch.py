"""A batch whose handling raised must be given again, to this worker or to the next.

A Python worker's loop raises at its first bid. The program catches that, and loops over the same worker again. A new worker
then takes what is left. With --control there is no second loop.
"""

from connectorskit import *

keelway = python_sdk()


def bids(batch):
    return [bytes(entry.data).decode() for entry in batch.entries if entry.seq in saved]


with Network() as net:
    lots(net, "lot")
    saved, booked = save(net, "bid", 5, "lot"), []
    with keelway.connect([node.url for node in net.nodes], net.id, key=own_key(net)) as client:
        with client.join("books", app="house") as worker:
            try:
                for batch in worker:
                    if bids(batch):
                        raise ZeroDivisionError
                setup_failed("the worker got no bid")
            except ZeroDivisionError:
                pass
            if not CONTROL:
                for batch in worker:
                    booked += bids(batch)
        with client.join("books", app="house") as worker:
            for batch in worker:
                booked += bids(batch)
finish(set(booked) != set(saved.values()), f"{len(set(booked))} of {len(saved)} bids are handled after the failure")
