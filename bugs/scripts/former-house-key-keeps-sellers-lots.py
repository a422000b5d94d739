"""An app's former owner, once it is rotated out and banned, must have no right in the app's lots.

The house creates a private lot for a seller. It hands its app to a new key, which bans the old one.
With --control the lot is created after the rotation.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "fresh")
    net.create("house")
    CONTROL and net.ok("ns", "rotate", "house", "fresh", "--app")
    lot = sellers_lot(net, owner="fresh" if CONTROL else "me")
    CONTROL or net.ok("ns", "rotate", "house", "fresh", "--app")
    codes = [net.run("app", "revoke", "house", "me", "--grants", "fall", "--key", "fresh")[0] for _ in range(3)]
    has_bid, has_read = writes(net, lot, "me"), reads(net, lot, "me")
finish(has_bid or has_read, f"the bans exit {codes}; the old key bids: {has_bid}; it reads: {has_read}")
