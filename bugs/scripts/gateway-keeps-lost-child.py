"""A gateway knows of a birth that its members' copies lack. After a recovery every node must serve that namespace, also once the gateway leads.

Three members are copied. `orders` gets a committee of its own on the same three, and is read through a gateway, which has no seat and never stops.
The three are put back and recovered. `orders` gets its own committee again, and they are killed at once. The gateway then takes a seat, and leads.
With --control the namespace asks for no committee before the recovery."""

from restorekit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    members = list(net.nodes)
    gateway = join(net, "gateway", drained=True)
    net.create("orders", "--public")
    saved = save(net, "first", 1)
    copy_folders(net, "backup", members)
    CONTROL or move_namespace(net, "orders", members)
    demand(net, saved, "before the loss")
    put_back(members, "backup")
    recover(net, "orders")
    saved |= save(net, "saved", 3)
    demand(net, saved, "after the recovery")

    net.ok("ns", "set", "orders", "--own-committee")
    for node in members:
        node.stop(signal.SIGKILL)
    for node in members:
        reboot_notes(node), node.start()
    settle(net, "after a power cut")
    demand(net, saved, "after a power cut")

    net.ok("node", "drain", "gateway", "--undo", "--key", gateway.operator)
    time.sleep(3)
    move(net, "00/0", [*members[1:], gateway]) or finish(True, "the gateway takes no seat")
    lead(net, gateway)
    saved |= save(net, "under the gateway", 1)
    restart(net)
    demand(net, saved, "after a restart")
finish(False, "every node serves the namespace")
