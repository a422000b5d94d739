"""A seller may write the catalog and not read it. Its `ns create lot --app house --open` must fail with the lot shut,
or give a lot in which the app's ban holds.

--control lets the seller read the catalog.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "cheat", "bob")
    net.create("house")
    net.ok("app", "grant", "house", "me", "--role", "admin")
    net.ok("app", "revoke", "house", "cheat", "--ungranted")
    net.ok("grant", "house", "seller", "--role", "writer,reader" if CONTROL else "writer")
    create = lambda name: net.run("ns", "create", name, "--app", "house", "--open", "--key", "seller")
    code, lines, _ = create("lot")
    lots = {*listed(net, "house"), *(line["ns"] for line in lines if line.get("ns"))}
    if code == 0 and not any(writes(net, lot, "bob") for lot in lots):
        finish(True, "the creation exits 0, but gives no open lot")
    has_bid = any(writes(net, lot, "cheat") for lot in lots)
    again = net.run("app", "revoke", "house", "cheat")[0]
    second = sellers_lot(net, "--open", name="second")
    writes(net, second, "bob") or finish(True, "the owner cannot open a lot")
    writes(net, second, "cheat") and finish(True, "the ban does not hold in the lot that the owner made for the seller")
finish(
    has_bid, f"the creation exits {code}, and a repeat of the ban {again}; the banned key bids in the lot: {has_bid}"
)
