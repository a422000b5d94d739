"""Once the roster is restored from backups, a committee whose members all run and have lost nothing stops for good.

n4, n5 and n6 join after the founders' backups, and `orders`, which has a committee of its own, moves to them. The founders are
then restored and confirmed as docs/operators.md says. With --control the three join before the backups.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    old, names = list(net.nodes), ("n4", "n5", "n6")
    net.create("orders", "--own-committee")
    new = [join(net, name) for name in names] if CONTROL else []
    time.sleep(3)
    for node in old:
        node.stop()
    for node in old:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum after the backup")
    new = new or [join(net, name) for name in names]
    time.sleep(2)
    net.ok("ns", "move", "orders", "--to", ",".join(names), "--config", configs(net), "--timeout", "30s")
    time.sleep(3)

    for node in old:
        node.stop(signal.SIGKILL)
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
    for node in old:
        node.start()
    time.sleep(5)
    net.ok("write", "orders", "while the roster is down", "--node", new[0].url)
    for node in old:
        net.ok("node", "confirm-restore", "--config", node.config)
    time.sleep(25)
    codes = [net.text("write", "orders", "later", "--node", node.url, "--timeout", "8s")[0] for node in (*new, old[0])]
    print(net.text("status", "--node", old[0].url)[1])
    print("listed:", [node.status()["listed"] for node in new], "warnings:", [complaints(node) for node in new])
    all(node.alive() for node in new) or setup_failed("a member has stopped")
finish(any(codes), f"25 s and more after the roster's restore, writes through n4, n5, n6 and n1 exit {codes}")
