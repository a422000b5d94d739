"""A namespace that goes on crowding its neighbours must move to nodes with room, also after a recovery.

A lot has a committee of its own, and is busy beside quiet neighbours. The nodes' settings make any delay count as
crowding, and `lasting` is 1 s. The lot must move within 30 s. Before that load, every disk is lost and the network is
recovered with all its entries. With --control there is no recovery.
"""

from decreekit import *

TOUCHY = repair(review_every="1s", lasting="1s", busy_writes_per_s=100, crowding_delay="0ms")


def keep_writing(net, ns, pause):
    writer = net.spawn(
        "write", ns, "--lines", "--timeout", "60s", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0
    )
    try:
        while writer.stdin.write(b"bid\n"):
            time.sleep(pause)
    except OSError:
        pass


def members(net, ns):
    return sorted(net.ok("ns", "show", ns, "--timeout", "30s")[0]["members"])


with Network(6, THREE, TOUCHY) as net:
    lot, neighbours = net.create("lot", "--own-committee"), [net.create(f"quiet{number}") for number in range(40)]
    wait(lambda: net.ok("ns", "show", lot)[0]["own_committee"], 30) or setup_failed("the lot gets no committee")
    if not CONTROL:
        files = nightly(net, net.nodes)
        cut_power(net.nodes)
        power_on(net.nodes, on_new_disks=net.nodes)
        wait(lambda: make_plan(net, files)[0] == 0, 40) or setup_failed("no plan is made")
        (why := carry_out(net, lot, *neighbours)) and setup_failed(why)
        wait(lambda: net.ok("ns", "show", lot)[0]["own_committee"], 30) or setup_failed("the lot gets no committee")
    settle(net, "before the load")
    time.sleep(5)
    before, began = members(net, lot), time.monotonic()
    for ns in [lot, *neighbours]:
        background(keep_writing, net, ns, 0.001 if ns == lot else 0.5)
    has_moved = wait(lambda: members(net, lot) != before, 30)
    took, size = time.monotonic() - began, net.ok("ns", "show", lot)[0]["last_seq"]
    has_moved or size > 200 * took or setup_failed("the host is too slow to make the lot busy")
finish(not has_moved, f"after {took:.0f} s and {size} entries the lot has {'moved' if has_moved else 'not moved'}")
