"""Newcomers have copied part of a history that a recovery leaves out. When the move is repeated, no saved write may be lost.

n1, n2 and n3 are copied. `orders` grows, and is being moved to n4, n5 and n6 when the first three are put back. The newcomers are paused, and named lost.
New writes are saved, the newcomers wake, and the move is repeated. With --control the disks are lost just before the first move."""

from restorekit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    old = list(net.nodes)
    new = [join(net, name) for name in ("n4", "n5", "n6")]
    net.create("orders", "--public")
    time.sleep(3)
    copy_folders(net, "backup")
    net.ok("write", "orders", "--lines", "--timeout", "60s", stdin="".join(f"lost {i:<1000000}\n" for i in range(120)))
    if not CONTROL:
        mover = net.spawn("ns", "move", "orders", "--to", "n4,n5,n6", "--config", configs(net), "--timeout", "60s")
        end = time.monotonic() + 30
        while min(node.status()["counters"]["catch_up_bytes"] for node in new) < 20e6:
            time.monotonic() < end or setup_failed("the move did not begin")
        mover.kill()
    for node in old:
        node.child.kill()
    if any(seat["generation"] for node in new for seat in node.status()["replicas"]):
        setup_failed("the move got too far")
    time.sleep(2)
    for node in new:
        node.child.send_signal(signal.SIGSTOP)
    put_back(old, "backup")
    net.nodes = old
    recover(net, "orders", lost=new)
    saved = save(net, "saved", 5)

    net.nodes = old + new
    for node in new:
        node.child.send_signal(signal.SIGCONT)
    settle(net, "after the newcomers' return")
    move_namespace(net, "orders", new)
    saved |= save(net, "moved", 150)
    demand(net, saved, "after the move")
    if not CONTROL and not all(list((node.folder / "data/archive").glob("*.kwb")) for node in new):
        finish(True, "a newcomer has forgotten its entries, and archived none")
finish(False, "the move ended, and every saved write was kept")
