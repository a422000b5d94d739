"""Members are put back from copies that hold a child which a recovery has undone. The child must get no namespace, and replace no saved write.

Three nodes are copied on Monday. `orders` gets a committee of its own and twelve entries, and they are killed and copied on Tuesday.
All are put back to Monday and recovered, and five entries are saved. n1 is put back from Tuesday, and leads.
Then n1 and n3 are, beside n2, which kept its disk, and n1 is killed and put back once more. A second recovery must prefer n2's shorter log.
With --control Monday's copies are put back."""

from restorekit import *

LATER = "monday" if CONTROL else "tuesday"

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    net.create("orders", "--public")
    copy_folders(net, "monday")
    move_namespace(net, "orders", net.nodes)
    save(net, "lost", 12)
    time.sleep(7)
    copy_folders(net, "tuesday", how=signal.SIGKILL)
    restore(net, "monday", "orders")
    saved = save(net, "saved", 5)

    put_back([n1], LATER)
    settle(net, "after n1's return")
    lead(net, n1)
    saved |= save(net, "under n1", 1)
    demand(net, saved, "with n1 as the leader")

    put_back([n1, n3], LATER)
    demand(net, saved, "with two copies", may_wait=True)
    put_back([n1], LATER)
    recover(net, "orders")
    saved |= save(net, "in era 2", 1)
    restart(net)
    demand(net, saved, "after the second recovery")
finish(False, "every saved write was kept")
