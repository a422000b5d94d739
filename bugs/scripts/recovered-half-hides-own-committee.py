"""A namespace whose own committee lost nothing must be served by every node after another committee's recovery.

A lot gets a committee of its own on the three founders. The first committee then splits, and the half whose IDs include
the lot's moves to three later nodes. Those lose their disks, and the half is recovered. While a neighbour in that half is
polled ten times a second, each node is asked for the lot's head. With --control the lot gets its committee after the split.
"""

from decreekit import *


def half_of(ns):
    return "80/1" if ns[0] in "89abcdef" else "00/1"


def create_in(net, half, word):
    created = (net.create(f"{word}{number}", "--public") for number in range(60))
    return next(ns for ns in created if half_of(ns) == half)


def give_committee(net, ns):
    net.ok("ns", "set", ns, "--own-committee")
    wait(lambda: net.ok("ns", "show", ns)[0]["own_committee"], 30) or setup_failed("the lot gets no committee")


def split(net, half):
    def has_split():
        for node in net.nodes:
            admin(node, "/carve", {"prefix": half})
        return all(any(seat["committee"] == half for seat in node.status()["replicas"]) for node in net.nodes)

    wait(has_split, 30) or setup_failed("the committee does not split")


def serves(node, ns):
    return get(f"{node.url}/v1/ns/{ns}/head?timeout=10s")[0] == 200


def poll(node, ns):
    while True:
        serves(node, ns)
        time.sleep(0.1)


with Network(3, THREE, STILL) as net:
    half = "00/1" if half_of(net.id) == "80/1" else "80/1"
    lot, neighbour = create_in(net, half, "lot"), create_in(net, half, "neighbour")
    CONTROL or give_committee(net, lot)
    split(net, half)
    CONTROL and give_committee(net, lot)
    later = [join(net, name) for name in ("n4", "n5", "n6")]
    move(net, half, later) or setup_failed("the half does not move")
    all(serves(node, lot) for node in net.nodes) or setup_failed("the lot is not served before the loss")
    files = nightly(net, net.nodes)
    cut_power(later)
    power_on(later, on_new_disks=later)
    wait(lambda: make_plan(net, files)[0] == 0, 40) or setup_failed("no plan is made")
    (why := carry_out(net, neighbour)) and setup_failed(why)
    wait(lambda: all(serves(node, neighbour) for node in net.nodes), 40) or setup_failed("the half is not served")
    for node in later:
        background(poll, node, neighbour)
    time.sleep(3)
    silent = [node.name for node in net.nodes if not (serves(node, lot) or serves(node, lot))]
    status = last(net.text("status")[1])
finish(
    bool(silent), f"the nodes that give no head of the intact lot in 20 s are {silent}, and `status` says {status!r}"
)
