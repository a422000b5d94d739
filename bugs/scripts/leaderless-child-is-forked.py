"""A restored parent gives numbers again in a namespace whose whole log is on a node that runs and reaches it, and later drops those writes.

All six nodes are backed up. `orders` is then moved to n4, n5 and n6. Every node but n4 loses its data. n4 never stops.
n1, n2 and n3 are restored, run beside n4 for 15 s, and are confirmed: the only node with later data runs and reaches them.
n5 and n6 are restored and confirmed afterwards. With --control all five are started before the first confirmation.
With --first n5 and n6 have run for 25 s when n1, n2 and n3 are started and at once confirmed. That variant is a race.
"""

from operatorkit import *

FIRST = "--first" in sys.argv

with Network(before_start=repair(balance=False)) as net:
    old = list(net.nodes)
    n4, *others = [join(net, name) for name in ("n4", "n5", "n6")]
    confirm = lambda nodes: [net.ok("node", "confirm-restore", "--config", node.config) for node in nodes]
    net.create("orders", "--public")
    time.sleep(2)
    for node in net.nodes:
        node.stop()
    for node in net.nodes:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum after the backup")
    net.ok("ns", "move", "orders", "--to", "n4,n5,n6", "--config", configs(net), "--timeout", "30s")
    real = [net.ok("write", "orders", f"real {i}")[0]["seq"] for i in range(3)]
    time.sleep(3)

    for node in old + others:
        node.stop(signal.SIGKILL)
    for node in old + others:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
    if FIRST:
        [node.start() for node in others]
    time.sleep(25 if FIRST else 5)
    for node in old + others * (CONTROL and not FIRST):
        node.start()
    time.sleep(0 if FIRST and not CONTROL else 15)
    print(net.text("status", "--node", old[0].url)[1])
    confirm(old)

    saved = {}
    for i in range(10):
        code, lines, _ = net.run("write", "orders", f"after {i}", "--node", old[i % 3].url, "--timeout", "1s")
        if code == 0:
            saved[i] = lines[0]["seq"]
        time.sleep(0.5)
    for node in others:
        node.alive() or node.start()
    time.sleep(5)
    confirm(others)
    time.sleep(12)
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum at the end")
    kept = {entry["seq"]: entry.get("data") for entry in net.ok("read", "orders", "--node", old[0].url)}
    lost = [seq for i, seq in saved.items() if kept.get(seq) != f"after {i}"]
finish(
    bool(lost),
    f"n4 held entries {real} throughout. After the restore writes were saved at {list(saved.values())}, and {len(lost)} of those are not in the log",
)
