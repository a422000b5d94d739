"""An app's former owner, once it is rotated out and banned, must have no right in the app's lots.

A seller creates a private lot. The house hands its catalog to a new key, which bans the old one.
With --control the seller creates the lot after the rotation.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "fresh")
    net.create("house")
    net.ok("grant", "house", "seller", "--role", "writer,reader")
    CONTROL and net.ok("ns", "rotate", "house", "fresh")
    lot = net.create("lot", "--app", "house", "--key", "seller")
    CONTROL or net.ok("ns", "rotate", "house", "fresh")
    codes = [net.run("app", "revoke", "house", "me", "--grants", "fall", "--key", "fresh")[0] for _ in range(3)]
    has_bid, has_read = writes(net, lot, "me"), reads(net, lot, "me")
finish(has_bid or has_read, f"the bans exit {codes}; the old key bids: {has_bid}; it reads: {has_read}")
