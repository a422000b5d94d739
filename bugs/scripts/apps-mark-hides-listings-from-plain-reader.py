"""A job that reads a catalog must get every listing, also if it keeps its cursor beside those of the app's reader.

A program keeps all its cursors in one table, by namespace. It reads an app, and then the catalog for the lots' names.
It runs after each of three new lots. With --control it reads the catalog first.
"""

from connectorskit import *

places, names = {}, []


def read_bids(client):
    for batch in client.read_app("house", resume="\n".join(places.values())):
        places.update(batch.cursors)


def read_names(client):
    reader = client.read("house", resume="\n".join(places.values()))
    for entry in reader:
        entry.kind == "data" and names.append(json.loads(entry.data)["name"])
        places[entry.ns] = reader.cursor


with Network() as net, python_sdk().connect([net.nodes[0].url], net.id, key=own_key(net)) as client:
    for name in "abc":
        lots(net, name)
        for job in (read_names, read_bids) if CONTROL else (read_bids, read_names):
            job(client)
finish(len(names) != 3, f"the catalog's reader got {len(names)} of 3 listings, and no error")
