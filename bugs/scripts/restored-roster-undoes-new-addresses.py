"""A restored roster gives nodes their old addresses back, and a committee that has lost nothing stops once its members restart.

`orders` has its own committee on n4, n5 and n6. After the founders' backups the three get new addresses, one at a time, as docs/operators.md says.
The founders are then restored and confirmed. No node has joined since, so the manual asks for nothing more.
With --control the addresses change before the backups.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    old = list(net.nodes)
    new = [join(net, name) for name in ("n4", "n5", "n6")]
    via = ("--node", old[0].url)
    net.create("orders", "--own-committee")
    time.sleep(2)
    net.ok("ns", "move", "orders", "--to", "n4,n5,n6", "--config", configs(net), "--timeout", "30s")

    def change_addresses():
        for node in new:
            node.stop(), node.new_ports(), node.init()
            net.ok("node", "add", node.folder / "card.toml", "--key", node.operator, *via)
            node.start()
            time.sleep(3)
            wait(lambda: net.text("status", *via)[0] == 0, 20) or setup_failed("no quorum after a new address")

    CONTROL and change_addresses()
    for node in old:
        node.stop()
    for node in old:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status", *via)[0] == 0, 20) or setup_failed("no quorum after the backup")
    CONTROL or change_addresses()

    for node in old:
        node.stop(signal.SIGKILL)
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
    for node in old:
        node.start()
    time.sleep(5)
    for node in old:
        net.ok("node", "confirm-restore", "--config", node.config)
    time.sleep(20)
    net.ok("write", "orders", "over the links that are still open", *via)
    code, text, _ = net.text("status", *via)
    print(text)
    for node in new:
        node.stop(), node.start()
        time.sleep(2)
    time.sleep(15)
    codes = [net.text("write", "orders", "later", "--node", node.url, "--timeout", "5s")[0] for node in (*new, old[0])]
finish(
    any(codes),
    f"after the restore status exits {code}, and after restarts of n4, n5 and n6 writes through them and n1 exit {codes}",
)
