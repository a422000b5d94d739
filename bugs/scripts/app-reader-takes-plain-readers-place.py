"""An app's reader must leave alone a namespace that the app never listed, and that another job reads.

A program keeps all its cursors in one table. One job reads an app, and another the namespace `payouts`.
The network is recovered with no loss, and five payouts follow. With --trim the catalog is trimmed instead.
With --control neither happens.
"""

from connectorskit import *

places, bids, payouts = {}, [], []


def jobs(client):
    for batch in client.read_app("house", resume="\n".join(places.values())):
        bids.extend(entry.data for entry in batch.entries if entry.kind == "data")
        places.update(batch.cursors)
    reader = client.read("payouts", resume="\n".join(places.values()))
    for entry in reader:
        payouts.extend([entry.data] * (entry.kind == "data"))
        places[entry.ns] = reader.cursor


with Network() as net, python_sdk().connect([net.nodes[0].url], net.id, key=own_key(net)) as client:
    lots(net, "lot"), net.create("payouts")
    jobs(client)
    if "--trim" in sys.argv:
        net.ok("ns", "trim", "house", "--below", 2)
    elif not CONTROL:
        copy_folders(net, "copy")
        restore(net, "copy", "house", "lot", "payouts")
    save(net, "payout", 5, "payouts")
    jobs(client)
finish(len(payouts) != 5 or bids != [], f"their own job got {len(payouts)} of 5 payouts, and the app's job {len(bids)}")
