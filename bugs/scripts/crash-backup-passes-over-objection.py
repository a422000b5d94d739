"""All members of a child that a recovery has undone come back from copies. They must serve nothing, and cost the present committee nothing.

Six nodes are copied on Monday. `orders` moves to n4, n5 and n6, and they are killed and copied on Tuesday. All are put back to Monday and recovered.
The shared committee saves four entries on n1, n2 and n3. n2 and n3 are stopped, and the child's members are put back from Tuesday. n2 and n3 return.
A plan must then find nothing to recover. n4 later takes a seat and leads, n3 is put back from Tuesday too, and all restart.
With --control Monday's copies are put back."""

from restorekit import *

LATER = "monday" if CONTROL else "tuesday"

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    child = [join(net, name) for name in ("n4", "n5", "n6")]
    net.create("orders", "--public")
    time.sleep(3)
    copy_folders(net, "monday")
    move_namespace(net, "orders", child)
    save(net, "lost", 12)
    time.sleep(7)
    copy_folders(net, "tuesday", how=signal.SIGKILL)
    restore(net, "monday", "orders")
    move(net, "00/0", [n1, n2, n3]) or finish(True, "the recovered committee does not move")
    saved = save(net, "saved", 4)

    n2.stop(), n3.stop()
    put_back(child, LATER)
    time.sleep(8)
    if leaders := [node.name for node in child if any(seat["leads"] for seat in node.status()["replicas"])]:
        finish(True, f"{leaders} lead an undone committee")
    demand(net, saved, "while the parent has no leader", may_wait=True)
    n2.start(), n3.start()
    settle(net, "after n2's and n3's return")
    code, _, why = plan(net)
    "nothing to recover" in why or finish(True, f"a plan exits {code}: {why}")
    demand(net, saved, "with the parent's leader")

    move(net, "00/0", [n1, n3, child[0]]) or finish(True, "n4 takes no seat")
    lead(net, child[0])
    put_back([n3], LATER)
    saved |= save(net, "under n4", 2)
    settle(net, "after n3's return")
    restart(net)
    demand(net, saved, "after a restart")
finish(False, "every saved write was kept")
