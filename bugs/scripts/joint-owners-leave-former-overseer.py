"""After an `ns rotate --app` that succeeds, the former key must have no right in a seller's lot.

The house hands its app to two owners who must sign together. With --control either of them may sign alone.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "one", "two")
    net.create("house")
    lot = sellers_lot(net)
    code, _, why = net.text("ns", "rotate", "house", "one", "two", "--app", "--threshold", "1" if CONTROL else "2")
    has_read, has_closed = reads(net, lot, "me"), answered(net, "ns", "close", lot)
finish(
    code == 0 and (has_read or has_closed),
    f"the rotation exits {code} and warns {why.strip()!r}; the old key reads: {has_read}; it closes: {has_closed}",
)
