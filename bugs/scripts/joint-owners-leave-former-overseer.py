"""After an `ns rotate` of a catalog that succeeds, the former key must not oversee a seller's lot.

The house hands its catalog to two owners who must sign together. With --control either of them may sign alone.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "one", "two")
    net.create("house")
    net.ok("grant", "house", "seller", "--role", "writer,reader")
    lot = net.create("lot", "--app", "house", "--key", "seller")
    code, _, why = net.text("ns", "rotate", "house", "one", "two", "--threshold", "1" if CONTROL else "2")
    has_read, has_closed = reads(net, lot, "me"), answered(net, "ns", "close", lot)
finish(
    code == 0 and (has_read or has_closed),
    f"the rotation exits {code} and warns {why.strip()!r}; the old key reads: {has_read}; it closes: {has_closed}",
)
