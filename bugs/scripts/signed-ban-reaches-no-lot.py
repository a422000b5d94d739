"""A catalog's ban that is posted to a node as signed bytes, and is called saved, must hold in the app's lots.

The owner posts the revocation of an app's writer to the catalog, and that key then bids in a lot.
With --control the owner runs `app sync` first.
"""

from rightskit import *

with Network() as net:
    node, cheat = net.nodes[0], Key()
    house = net.create("house")
    lot = net.create("lot", "--app", "house")
    net.ok("app", "grant", "house", cheat.public.hex())
    assert post(node, lot, signed(lot, [cheat], data(b"an early bid")))["outcome"] == "saved"
    ban = post(node, house, signed(house, [net.owner], revoke([cheat.public])))["outcome"]
    CONTROL and net.ok("app", "sync", "house")
    bid = post(node, lot, signed(lot, [cheat], data(b"a late bid")))["outcome"]
done(ban == bid == "saved", f"the ban is {ban}, and the key's next bid is {bid}")
