"""After a restore, nodes never again serve a namespace that had got a committee of its own since the backups.

No seat moves. The three members are restored from backups of one age and confirmed, and the gateway keeps its data.
With --control the namespace asks for no committee.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    members = list(net.nodes)
    gateway = join(net, "gateway", drained=True)
    ns = net.create("orders", "--public")
    time.sleep(2)
    for node in members:
        node.stop()
    for node in members:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum after the backup")
    CONTROL or net.ok("ns", "set", "orders", "--own-committee")
    time.sleep(5)
    head = lambda node: get(f"{node.url}/v1/ns/{ns}/head?timeout=3s")[0]
    head(gateway) == 200 or setup_failed("the gateway does not serve")
    time.sleep(6)

    for node in members:
        node.stop(signal.SIGKILL)
    for node in members:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
        node.start()
        net.ok("node", "confirm-restore", "--config", node.config)
    wait(lambda: net.text("status")[0] == 0, 30) or setup_failed("the restore failed")
    for _ in range(5):
        print("heads through n1, n2, n3 and the gateway:", [head(node) for node in net.nodes], flush=True)
        time.sleep(1)
    for node in net.nodes:
        node.stop(), node.start()
    time.sleep(8)
    heads = [head(node) for node in net.nodes]
    code = net.text("write", "orders", "a bid")[0]
    checks = [net.text("status")[0], net.text("node", "doctor", "--config", gateway.config)[0]]
finish(
    heads != [200] * 4,
    f"after a restart of every node the heads are {heads} and a write exits {code}, while status and doctor exit {checks}",
)
