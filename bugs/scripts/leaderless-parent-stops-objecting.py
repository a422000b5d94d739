"""A backup of a lost child goes on while its parent has no leader, and the parent's saved writes are lost.

Six nodes are backed up on Monday. `orders` is carved out onto n4,n5,n6, and they are backed up on Tuesday.
All are restored to Monday and confirmed, and the parent on n1,n2,n3 saves four entries. n2 and n3 are then stopped.
n4 is put back from Tuesday and confirmed, while n1 runs and reaches it. n2 and n3 start again.
With --two n5 is put back too. With --control n2 keeps running, so the parent has a leader.
"""

from undonekit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    n4, n5, n6 = (join(net, f"n{number}") for number in (4, 5, 6))
    saved = undo_a_child(net, "n4,n5,n6")
    down, copies = [n3] if CONTROL else [n2, n3], [n4, n5] if "--two" in sys.argv else [n4]
    for node in down:
        node.stop()
    put_back(copies, "tuesday")
    time.sleep(4)
    confirm(net, copies)
    time.sleep(8)
    code, receipts, _ = net.run("write", "orders", "on the copy", "--node", n4.url, "--timeout", "5s")
    given = None if code else receipts[0]["seq"]
    for node in down:
        node.start()
    read = wait(lambda: read_at(net, n1), 30) or {}
finish(
    given in saved or not saved.items() <= read.items(),
    f"saved {saved}, read {read}. A write through the copy got the number {given}",
)
