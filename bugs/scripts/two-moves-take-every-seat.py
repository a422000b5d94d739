"""An operator with one seat of three must not take another party's namespace by growing and then shrinking its committee.

Operator a has three nodes, and b has two, which both sit and are well. With its own key and admin tokens alone, a moves the
namespace to all five, and then to its own three. It must never hold more than its share, which is half, rounded up.
With --control it asks for its own three at once. The owner's key must still be able to make both moves.
"""

from chorekit import *

with Shared("abb", balance=False) as net:
    start = list(net.nodes)
    own = [start[0], join(net, "n4", "op-a"), join(net, "n5", "op-a")]
    ns = net.create("orders", "--own-committee")
    committee = own_committee(net)
    save(net, "saved", 5)
    held = []
    for step in [own] if CONTROL else [net.nodes, own]:
        lead(net, own[0], committee)
        print(f"to {names(step)}:", *move_unasked(net, step, "op-a", ns))
        settle(net, "after a move")
        held.append((shares(now := wait(lambda: members(net), 30))["op-a"], len(now)))
    if any(has > -(-size // 2) for has, size in held):
        finish(
            True,
            "with nobody's consent, operator a went from 1 of 3 seats to "
            + ", then ".join("%d of %d" % one for one in held),
        )
    for step in (net.nodes, own):
        code, _, why = net.text("ns", "move", ns, "--to", names(step), "--config", configs(net), "--timeout", "40s")
        code and finish(True, f"the owner cannot move it to {names(step)}: {why}")
finish(False, f"operator a's seats stay at {held}, and the owner can make both moves")
