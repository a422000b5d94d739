"""A gateway that knows a lost history's moves and splits returns to a recovered network. The committee must keep its data, also through a reboot.

n1, n2 and n3 are copied. n4, n5 and n6 join, so the committee splits and its seats move to them, and they are lost for good.
A gateway that saw this is off while the three are put back and recovered, twice from the same copies, and new writes are saved. It then returns, and n2 reboots.
With --control the gateway was already off when the others joined."""

from restorekit import *

with Network(before_start=repair(review_every="2s")) as net:
    founders = list(net.nodes)
    gateway = join(net, "gateway", drained=True)
    names = ["orders", *(f"room{number}" for number in range(7))]
    for name in names:
        net.create(name, "--public")
    first = save(net, "first", 1)
    copy_folders(net, "backup", founders)
    CONTROL and gateway.stop()
    later = [join(net, name) for name in ("n4", "n5", "n6")]
    wait(lambda: any(len(node.status()["replicas"]) > 1 for node in founders), 60) or setup_failed("no split")
    for node in founders:
        net.ok("node", "drain", node.name, "--wait", "--key", f"op-{node.name}", "--timeout", "60s")
    lost = first | save(net, "lost", 3)
    CONTROL or demand(net, lost, "before the loss")
    time.sleep(3)
    for node in running(net):
        node in founders or node.stop()

    for era in 1, 2:
        put_back(founders, "backup")
        made = recover(net, *names, lost=[gateway])
        made["era"] == era or finish(True, f"recovery {era} begins era {made['era']}")
        saved = first | save(net, f"era {era}", 4)
    gateway.start()
    demand(net, saved, "after the gateway's return")
    founders[1].stop(signal.SIGKILL), reboot_notes(founders[1]), founders[1].start()
    settle(net, "after n2's reboot")
    saved |= save(net, "after the reboot", 1)
    demand(net, saved, "after n2's reboot")
    for name in names[1:]:
        read_at(net, gateway, name, 20) == {} or finish(True, f"the gateway does not serve {name}")
finish(False, "every saved write was kept")
