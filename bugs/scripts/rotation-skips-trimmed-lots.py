"""`ns rotate --app` must hand on a lot whose listing was trimmed, or say that the former key may still own it.

The house has seen the listing, trims its catalog, and rotates it. With --control it does not trim.
"""

from catalogkit import *

with Network() as net:
    keys(net, "seller", "fresh")
    net.create("house")
    lot = sellers_lot(net)
    listed(net, "house") == [lot] or setup_failed("the lot is not listed")
    CONTROL or net.ok("ns", "trim", "house", "--below", "3")
    code, _, why = net.text("ns", "rotate", "house", "fresh", "--app")
    ban = net.run("app", "revoke", "house", "me", "--key", "fresh")[0]
    has_read, has_closed = reads(net, lot, "me"), answered(net, "ns", "close", lot)
finish(
    code == 0 and not why.strip() and (has_read or has_closed),
    f"the rotation exits {code} and warns {why.strip()!r}; the ban exits {ban}; "
    f"the old key reads: {has_read}; it closes: {has_closed}",
)
