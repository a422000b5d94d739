"""A worker that keeps its own places as NAMESPACE:NUMBER must get again what a restore of its database has undone.

It books five bids of a new lot, and runs once more. Its database then goes back to before that lot.
With --control it keeps whole cursors.
"""

from connectorskit import *


def work(client, database):
    with client.join("books", app="house", places=lambda _: [*database["places"].values()]) as worker:
        for batch in worker:
            database["bids"] += [entry.data for entry in batch.entries if entry.kind == "data"]
            for entry in batch.entries:
                database["places"][entry.ns] = batch.cursors[entry.ns] if CONTROL else f"{entry.ns}:{entry.seq}"


with Network() as net, python_sdk().connect([net.nodes[0].url], net.id, key=own_key(net)) as client:
    database = {"places": {}, "bids": []}
    lots(net, "old")
    work(client, database)
    backup = {name: table.copy() for name, table in database.items()}
    lots(net, "new"), save(net, "bid", 5, "new")
    work(client, database), work(client, database)
    work(client, backup)
    behind = lag(net, "books")["lag"]
finish(len(backup["bids"]) != 5, f"the restored database has {len(backup['bids'])} of 5 bids, and the lag is {behind}")
