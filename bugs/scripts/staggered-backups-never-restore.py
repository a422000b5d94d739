"""A whole network is restored from backups that were made one node after another, with one change of members between two of them.

n1, n2 and n4 are backed up, n3's seat goes to n4, and then n3 is backed up. All disks are lost, and the operator follows "Restoring from backups".
n1 and n2 both hold the namespace. With --control n3 is backed up before its seat moves.
"""

from operatorkit import *


def backup(node):
    node.stop()
    shutil.copytree(node.folder / "data", node.folder / "backup")
    node.start()
    wait(lambda: net.text("node", "ok-to-stop", "n1")[0] == 0, 20) or setup_failed("no quorum after a backup")


with Network() as net:
    net.create("orders")
    net.ok("write", "orders", "before every backup")
    join(net, "n4")
    n1, n2, n3, n4 = net.nodes
    for node in [n1, n2, n4] + [n3] * CONTROL:
        backup(node)
    net.ok("node", "drain", "n3", "--wait", "--key", "op-n3")
    if not CONTROL:
        backup(n3)

    for node in net.nodes:
        node.stop(signal.SIGKILL)
    for node in net.nodes:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
        node.start() or setup_failed(f"{node.name} did not start")
    for node in net.nodes:
        net.ok("node", "confirm-restore", "--config", node.config)
    is_back = wait(lambda: net.text("status")[0] == 0, 75)
    print("status:", net.text("status")[:2])
    if not is_back:
        for node in net.nodes:
            net.ok("node", "vouch", "--config", node.config)
        time.sleep(5)
        print("after a vouch on every node:", net.text("status")[:2])
    code, out, err = net.text("read", "orders", "--timeout", "10s")
finish(
    not is_back or "before every backup" not in out,
    f"every node runs and is confirmed; the committee is back: {is_back}; `read` exits {code} {err}",
)
