"""A ban by an app's present owner must reach its lots, also if that key has owned the app before.

A house hands its app to a deputy, which later hands it back. The house then bans a key.
With --control the deputy hands the app to a third key, which bans.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "deputy", "third", "cheat")
    net.create("house")
    lot, owner = sellers_lot(net, "--open"), "third" if CONTROL else "me"
    for old, new in ("me", "deputy"), ("deputy", owner):
        net.ok("ns", "rotate", "house", new, "--app", "--key", old)
    codes = [net.run("app", "revoke", "house", "cheat", "--ungranted", "--key", owner)[0] for _ in range(3)]
    has_bid = writes(net, lot, "cheat")
finish(has_bid, f"the rotations exit 0, and the bans exit {codes}; the banned key bids: {has_bid}")
