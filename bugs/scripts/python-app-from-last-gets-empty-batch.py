"""A Python program of 0.5.0 that shows each batch's last entry, from "last", must still run.

With --control it reads from "earliest". The package of 0.5.0 passes either way.
"""

from connectorskit import *

with Network() as net, python_sdk().connect([net.nodes[0].url], net.id, key=own_key(net)) as client:
    lots(net, "lot")
    save(net, "bid", 3, "lot")
    sizes = [len(batch.entries) for batch in client.read_app("house", start="earliest" if CONTROL else "last")]
finish(0 in sizes, f"the batches have {sizes} entries")
