"""A whole network is put back from copies that were made one node after another, with writes and a change of members between them.

n2 and n4 are copied, five writes are saved, n1 is copied, n3's seat goes to n4, and n3 is copied. All are put back, and the operator tries `vouch` on each in turn.
Nothing may be saved until a recovery, which must keep the five. With --control n3 is copied before its seat moves."""

from restorekit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    n4 = join(net, "n4")
    net.create("orders", "--public")
    saved = save(net, "first", 1)
    for node in n2, n4:
        copy_folders(net, "backup", [node])
    saved |= save(net, "saved", 5)
    time.sleep(1)
    copy_folders(net, "backup", [n1])
    CONTROL or move(net, "00/0", [n1, n2, n4]) or setup_failed("the seat does not move")
    copy_folders(net, "backup", [n3])
    put_back(net.nodes, "backup")
    for node in n2, n4, n3, n1:
        net.text("node", "vouch", "--config", node.config)
        time.sleep(2)
    if net.text("write", "orders", "early", "--timeout", "6s")[0] == 0:
        finish(True, "the copies give a number again, with no decree")
    recover(net, "orders")
    saved |= save(net, "later", 1)
    settle(net, "after the recovery")
    demand(net, saved, "after the recovery")
finish(False, "the network went on, and kept the five")
