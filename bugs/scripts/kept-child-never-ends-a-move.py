"""A committee that a recovery has kept must still be able to change its members.

The first committee changes a member 16 times, as in a long life of repairs, and a lot then gets a committee of its own.
The first committee loses two disks, is recovered, and changes a member once more. The lot's committee has lost nothing.
One of its members is retired, and the repair must end. With --control the first committee had made only 8 changes.
"""

from decreekit import *

ROOT = "00/0"


def roster_size(net):
    return net.ok("ns", "show", net.id)[0]["last_seq"]


def has_left(net, committee, node):
    seats = (seat for other in running(net) for seat in other.status()["replicas"])
    led = [seat for seat in seats if seat["committee"] == committee and seat["leads"]]
    return any(key_of(node) not in seat["members"] + seat["outgoing"] for seat in led)


with Network(3, THREE, STILL) as net:
    n1, n2, n3 = net.nodes
    n4, n5 = join(net, "n4"), join(net, "n5")
    for third in [n4, n3] * (4 if CONTROL else 8):
        move(net, ROOT, [n1, n2, third]) or setup_failed("the first committee does not move")
    lot = net.create("lot")
    move_namespace(net, "lot", [n3, n4, n5])
    files = nightly(net, net.nodes)
    cut_power([n1, n2])
    power_on([n1, n2], on_new_disks=[n1, n2])
    wait(lambda: make_plan(net, files + try_backup(net, n3, time.time_ns()))[0] == 0, 40) or setup_failed("no plan")
    (why := carry_out(net)) and setup_failed(why)
    settle(net, "after the recovery")
    seated = set(net.ok("ns", "show", net.id)[0]["members"])
    move(net, ROOT, [n1, n2, n4 if seated == {"n1", "n2", "n3"} else n3]) or setup_failed("no move in the new era")
    save(net, "bid", 3, "lot")
    before = roster_size(net)
    n5.stop(signal.SIGKILL)
    net.ok("node", "retire", "n5", "--key", "op-n5", "--timeout", "30s")
    has_ended = wait(lambda: has_left(net, f"{lot}/256", n5), 60)
    grown, status = roster_size(net) - before, net.text("status")[1]
    print(status)
finish(
    not has_ended,
    f"the repair {'ends' if has_ended else 'has not ended in 60 s'}, and the roster grew by {grown} entries",
)
