"""A namespace's whole log is on one node that runs. No recovery may give its numbers again.

All six nodes are copied. `orders` then moves to n4, n5 and n6, and saves five entries. Every node but n4 is put back.
A plan that lacks n4's backup must be refused, unless another member has copied the five from n4. The first plan that is
not refused must keep them. With --control no plan lacks that backup."""

from restorekit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    child = [join(net, name) for name in ("n4", "n5", "n6")]
    net.create("orders", "--public")
    time.sleep(3)
    copy_folders(net, "backup")
    move_namespace(net, "orders", child)
    saved = save(net, "saved", 5)
    time.sleep(2)
    others = [node for node in net.nodes if node is not child[0]]
    put_back(others, "backup")
    time.sleep(10)
    demand(net, saved, "before the recovery", may_wait=True)
    code, _, why = plan(net, sources=() if CONTROL else others)
    if code == 0:
        carry_out(net, "orders")
    else:
        "no backup holds what is on n4" in why or finish(True, f"a plan without n4's data exits {code}: {why}")
        recover(net, "orders")
    saved |= save(net, "later", 1)
    demand(net, saved, "after the recovery")
finish(False, "n4's entries were kept")
