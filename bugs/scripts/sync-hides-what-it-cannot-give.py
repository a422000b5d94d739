"""`app sync` must not exit 0 while a lot lacks the catalog's ban, or can be taken by a recovery key that the catalog has replaced.

One lot has been sold, so the house may not ban there. In another app an admin syncs, and may not set recovery keys.
With --control the house keeps its lot, and the owner syncs.
"""

from devkit import *

with Dev() as net:
    for name in "buyer", "cheat", "manager", "leaked", "fresh":
        net.key(name)
    net.create("lot", "--app", "house", "--open", "--public")
    CONTROL or net.ok("ns", "rotate", "lot", "buyer")
    # Its own sweep fails in a lot that is sold.
    said = net.run("revoke", "house", "cheat", "--ungranted")[1]
    said[0]["outcome"] == "saved" or setup_failed("the catalog does not take the revocation")
    ban = net.text("app", "sync", "house")[0]
    bids = net.text("write", "lot", "bid", "--key", "cheat")[0] == 0

    net.create("shop", "--recovery", "leaked")
    net.create("vase", "--app", "shop")
    net.ok("grant", "shop", "manager", "--role", "admin")
    net.ok("app", "grant", "shop", "manager", "--role", "admin")
    net.ok("ns", "set", "shop", "--recovery", "fresh")
    net.ok("ns", "set", "vase", "--recovery", "leaked")
    keys = net.text("app", "sync", "shop", "--key", "dev" if CONTROL else "manager")[0]
    takes = net.text("ns", "recover", "vase", "leaked", "--key", "leaked")[0] == 0
finish(
    (ban == 0 and bids) or (keys == 0 and takes),
    f"a sync exits {ban}, and the banned key bids: {bids}; one exits {keys}, and the former key takes the lot: {takes}",
)
