"""Backups of a lost child that were made after a crash go on beside the parent's leader, and a saved write is replaced.

Four nodes are backed up on Monday. `orders` is carved out onto n2,n3,n4, and they are killed and backed up on Tuesday.
All are restored to Monday and confirmed, and the parent on n1,n2,n3 saves four entries.
n2, n3 and n4 are put back from Tuesday and confirmed, while n1 runs and reaches them. The namespace may wait, but the child must elect nobody, and no node may serve other entries.
With --clean the nodes are stopped for Tuesday's backups, and not killed. With --control Monday's are put back.
"""

from undonekit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    join(net, "n4")
    n1, *copies = net.nodes
    saved = undo_a_child(net, "n2,n3,n4", signal.SIGTERM if "--clean" in sys.argv else signal.SIGKILL)
    put_back(copies, "monday" if CONTROL else "tuesday")
    time.sleep(4)
    confirm(net, copies)
    time.sleep(12)
    reads = {node.name: read_at(net, node) for node in net.nodes}
    is_led_child = lambda seat: seat["leads"] and seat["committee"].endswith("/256")
    leaders = [node.name for node in copies for seat in node.status()["replicas"] if is_led_child(seat)]
finish(
    bool(leaders) or any(read not in (None, saved) for read in reads.values()),
    f"The lost child is led by {leaders}. Saved {saved}, read {reads}",
)
