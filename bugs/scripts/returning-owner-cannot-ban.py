"""Once each seller has repeated its creations, a ban by the catalog's present owner must reach their lots.

A house hands its catalog to a deputy, which later hands it back. The seller repeats its creation after each change, as the manual
says. The house then bans a key. With --control the deputy hands the catalog to a third key, which bans.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "deputy", "third", "cheat")
    net.create("house")
    net.ok("grant", "house", "seller", "--role", "writer,reader")
    creation, owner = ("lot", "--app", "house", "--open", "--key", "seller"), "third" if CONTROL else "me"
    lot = net.create(*creation)
    for old, new in ("me", "deputy"), ("deputy", owner):
        net.ok("ns", "rotate", "house", new, "--key", old)
        net.create(*creation)
    codes = [net.run("app", "revoke", "house", "cheat", "--ungranted", "--key", owner)[0] for _ in range(3)]
    has_bid = writes(net, lot, "cheat")
finish(has_bid, f"the seller's repeats exit 0, and the bans exit {codes}; the banned key bids: {has_bid}")
