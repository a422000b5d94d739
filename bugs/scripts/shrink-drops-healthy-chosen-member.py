"""An operator has moved a namespace to three nodes of its own with `ns move`, and the app has asked for five members. One chosen node is
restarted. A second after it is back, the app asks for three again. The committee lets that healthy node go, and stays pinned on one that
nobody chose. Default settings. Each chosen node gets its turn, since the leader may happen to ask it in that second.

With --control the app waits 15 s after the restart."""

from operatorkit import *

with Network(3) as net:
    ns = net.create("orders", "--own-committee")
    net.ok("write", "orders", "one")
    chosen = [join(net, f"fra{number}", operator="op-fra", site="fra") for number in range(1, 4)]
    names = {node.name for node in chosen}
    members = lambda: set(net.ok("ns", "show", ns, "--timeout", "30s")[0]["members"])

    def resize(size):
        net.ok("ns", "set", ns, "--members", size)
        wait(lambda: len(members()) == size, 60) or setup_failed(f"it did not come to {size} members")

    net.ok("ns", "move", ns, "--to", ",".join(names), "--config", configs(net), limit=90)
    for node in chosen:
        resize(5)
        time.sleep(12)
        node.stop()
        time.sleep(13)
        node.start() or setup_failed(f"{node.name} did not start")
        time.sleep(15 if CONTROL else 1)
        resize(3)
        if (now := members()) != names:
            break
finish(now != names, f"{sorted(names)} were chosen and are well; the members are {sorted(now)}")
