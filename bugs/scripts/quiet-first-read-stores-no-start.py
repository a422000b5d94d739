"""A program that stores each batch's cursors must get every later entry of its app, or hear of its loss.

At its first run the app has no lot. One is then created and gets ten bids, of which six are trimmed. It runs again.
With --control the app has another lot from the start.
"""

from connectorskit import *

places, bids, errors = {}, [], []


def job(client):
    for batch in client.read_app("house", resume="\n".join(places.values()), on_error=errors.append):
        bids.extend(entry.data for entry in batch.entries if entry.kind == "data")
        places.update(batch.cursors)


with Network() as net, python_sdk().connect([net.nodes[0].url], net.id, key=own_key(net)) as client:
    net.create("house")
    lots(net, *["other"] * CONTROL)
    job(client)
    lots(net, "lot")
    saved = save(net, "bid", 10, "lot")
    net.ok("ns", "trim", "lot", "--below", sorted(saved)[6])
    job(client)
finish(len(bids) < 10 and not errors, f"the program got {len(bids)} of 10 bids, and {len(errors)} errors")
