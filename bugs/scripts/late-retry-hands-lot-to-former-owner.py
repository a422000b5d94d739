"""A retry of a rotation that a later one has replaced must not let the replaced key into a seller's lot.

The lot's committee is down while the house rotates its app to a second key, so the command fails. Once the lot is back
it is repeated, and the second key rotates the app to a third. The second command is then repeated, and then the first.
With --control they are repeated in their own order.
"""

from catalogkit import *
from connectorskit import apart

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    keys(net, "seller", "second", "third")
    house = net.create("house")
    lot = sellers_lot(net)
    down = apart(net, lot)
    rotations = [
        ("ns", "rotate", house, "second", "--app"),
        ("ns", "rotate", house, "third", "--app", "--key", "second"),
    ]
    for node in down:
        node.stop()
    net.text(*rotations[0], "--timeout", "3s")[0] or finish(True, "a rotation that misses a lot exits 0")
    for node in down:
        node.start()
    settle(net, "after the restart")
    for rotation in rotations:
        net.ok(*rotation)
    codes = [net.text(*rotation)[0] for rotation in rotations[:: 1 if CONTROL else -1]]
    readers = [key for key in ("me", "second", "third") if reads(net, lot, key)]
finish(readers != ["third"], f"the retries exit {codes}, and these keys then read the seller's private lot: {readers}")
