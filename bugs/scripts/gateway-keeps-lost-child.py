"""A gateway knows of a birth that its members' copies lack. After a recovery every node must serve that namespace, also once the gateway leads.

Three members are copied. `orders` gets a committee of its own on the same three, and is read through a gateway, which has no seat and never stops.
The three are put back and recovered. `orders` gets its own committee again, and they are killed just as it is born, while their flushes take 50 ms.
The gateway then takes a seat, and leads.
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

    slow = "strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=50ms -p".split()
    tracers = [subprocess.Popen([*slow, str(node.child.pid)]) for node in members]
    net.children += tracers
    time.sleep(1)
    all(tracer.poll() is None for tracer in tracers) or setup_failed("strace did not attach")
    leader = next(node for node in members if node.status()["replicas"][0]["leads"])
    last = lambda: leader.status()["replicas"][0]["last_index"]
    before, end = last(), time.monotonic() + 10
    net.spawn("ns", "set", "orders", "--own-committee")
    while last() < before + 3:  # The setting, the carve-out, and the record of the birth.
        time.monotonic() < end or setup_failed("the child was not born again")
    time.sleep(0.02)
    for node in members:
        node.child.kill()
    for node in members:
        node.child.wait()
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
