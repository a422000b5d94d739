"""A retry of a rotation that a later one has replaced must not let the replaced key into a seller's lot.

The lot's committee is down while the house rotates its catalog to a second key, and that key rotates it to a third. Both
commands fail, and ask to be repeated. Once the lot is back the second is repeated, and then the first.
With --control they are repeated in their own order.
"""

from catalogkit import *
from connectorskit import apart

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    keys(net, "seller", "second", "third")
    house = net.create("house")
    net.ok("grant", "house", "seller", "--role", "writer,reader")
    lot = net.create("lot", "--app", "house", "--key", "seller")
    down = apart(net, lot)
    rotations = [
        ("ns", "rotate", house, "second", "--id", "handover"),
        ("ns", "rotate", house, "third", "--id", "leak", "--key", "second"),
    ]
    for node in down:
        node.stop()
    for rotation in rotations:
        "saved" in net.text(*rotation, "--timeout", "3s")[1] or setup_failed("the catalog is not rotated")
    for node in down:
        node.start()
    settle(net, "after the restart")
    reads(net, lot, "second") and setup_failed("the second key reads the lot already")
    codes = [net.text(*rotation)[0] for rotation in rotations[:: 1 if CONTROL else -1]]
    readers = [key for key in ("me", "second", "third") if reads(net, lot, key)]
finish("second" in readers, f"the retries exit {codes}, and these keys then read the seller's private lot: {readers}")
