"""A member that was paused during a move must keep its copy until the present members serve, as a stopped one does.

n4 holds 25 saved writes of `orders`, and is paused. `orders` moves to n5, n6 and n7, which then lose their disks. n4 wakes
up, and the operators recover as docs/recovery.md says. The writes must end in the recovered log or in an archive.
With --control n4 is stopped and started.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    former, *rest = [join(net, f"n{number}") for number in (4, 5, 6, 7)]
    net.create("orders")
    move_namespace(net, "orders", [former, *rest[:2]])
    settle(net, "after the move")
    saved = save(net, "old", 5)
    files = nightly(net, [former])
    saved |= save(net, "new", 20)
    b"new 19" in nightly(net, [former], "unused")[0].read_bytes() or setup_failed("n4 lacks the writes")
    if CONTROL:
        former.stop()
    else:
        former.child.send_signal(signal.SIGSTOP)
    net.nodes.remove(former)
    move_namespace(net, "orders", rest)
    time.sleep(3)
    cut_power(rest)
    power_on(rest, on_new_disks=rest)

    net.nodes.append(former)
    if CONTROL:
        former.start()
    else:
        former.child.send_signal(signal.SIGCONT)
    wait(lambda: not former.status()["replicas"], 30)
    time.sleep(8)  # The operator types the next command.
    files += try_backup(net, former, "now")
    must_recover(net, files, resume=["orders"])
    kept = read_at(net, net.nodes[0], seconds=20) or setup_failed("no read")
    archives = archived(net.nodes)
    gone = [text for seq, text in saved.items() if kept.get(seq) != text and text.encode() not in archives]
finish(bool(gone), f"{len(gone)} of the {len(saved)} saved writes on n4's sound disk are in no log and no archive")
