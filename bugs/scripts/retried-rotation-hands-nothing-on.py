"""A retry of `ns rotate --app` must not succeed in silence while the former key has rights in a seller's lot.

The lot's committee is down during the rotation, which fails. Once that is back, the same command is repeated.
With --control the committee stays up.
"""

from catalogkit import *
from connectorskit import apart

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    keys(net, "seller", "fresh")
    net.create("house")
    lot = sellers_lot(net)
    down = apart(net, lot)[: 0 if CONTROL else 3]
    rotate = ("ns", "rotate", "house", "fresh", "--app")
    for node in down:
        node.stop()
    first = net.text(*rotate, "--timeout", "3s")[0]
    for node in down:
        node.start()
    settle(net, "after the restart")
    code, _, why = net.text(*rotate)
    has_read, has_closed = reads(net, lot, "me"), answered(net, "ns", "close", lot)
finish(
    code == 0 and not why.strip() and (has_read or has_closed),
    f"the rotation exits {first}, and its retry {code} with the warning {why.strip()!r}; "
    f"the old key reads: {has_read}; it closes: {has_closed}",
)
