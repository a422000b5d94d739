"""Additions to surgekit.py for a member that is slow, and still answers."""

from surgekit import *

SICK_AT, HEALED_BY, SECONDS = 3, 18, 40


def outlast_sick_member(net, bids, make_sick):
    """The leader, or with --control a follower, is made sick 3 s into a load that comes through the other two.
    From 15 s later the median wait must be under 200 ms, and another node must lead. It finishes the script."""
    leader, began, moves = net.leader(bids.namespaces[0]), now(), []
    sick = next(node for node in net.nodes if (node is leader) != CONTROL)
    well = [node for node in net.nodes if node is not sick]

    def watch():
        time.sleep(SICK_AT)
        background(lambda: make_sick(sick))
        if not CONTROL and wait(lambda: any(node.metric("replicas_leading") for node in well), HEALED_BY - SICK_AT):
            moves.append(f"gave up the lead after {now() - began - SICK_AT:.0f} s")

    background(watch)
    drive(net, SECONDS, *(([node], bids) for node in well))
    print("median by 2 s, in ms:", [round(1000 * bids.quantile(0.5, at, at + 2)) for at in range(0, SECONDS, 2)])
    fate = "was a follower" if CONTROL else moves[0] if moves else "kept the lead"
    stands = bids.quantile(0.5, HEALED_BY) > 0.2 or not (CONTROL or moves)
    finish(stands, f"the sick node {fate}; from 15 s on: {bids.summary(HEALED_BY)}")
