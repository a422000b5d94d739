"""After root runs `node depart` and copies the folder with its owners, the node's own user must be able to start the copy.

If root's `depart` is refused, the node's user runs it. With --control that user runs it from the start. It needs root.
"""

from nightkit import *

USER = {"user": 65534, "group": 65534, "extra_groups": []}


def start_as_user(node: Node, *flags: str) -> bool:
    with open(node.folder / "node.log", "w") as log:
        line = [BIN, "node", "run", "--config", "node.toml", *flags]
        node.child = subprocess.Popen(line, cwd=node.folder, env={}, stdout=log, stderr=log, **USER)
    node.net.children.append(node.child)
    return wait(lambda: not node.alive() or get(f"{node.url}/livez", 1)[0] == 200, 30) and node.alive()


def depart(node: Node, **who) -> bool:
    return (
        subprocess.run([BIN, "node", "depart", "--config", "node.toml"], cwd=node.folder, env={}, **who).returncode == 0
    )


with Network(3) as net:
    node = net.nodes[0]
    net.create("orders")
    saved = save(net, "bid", 20)
    node.stop()
    net.home.chmod(0o755), net.notes.chmod(0o755)
    BIN = shutil.copy(BIN, net.home)
    subprocess.run(["chown", "-R", "65534:65534", node.folder, node.notes], check=True)
    start_as_user(node) or setup_failed(f"the node does not run as its own user: {node.log()[-200:]}")
    node.stop()
    (not CONTROL and depart(node)) or depart(node, **USER) or finish(True, "the node's user cannot depart")
    old = (node.folder / "data").rename(node.folder / "old")
    subprocess.run(["cp", "-a", old, node.folder / "data"], check=True)
    start_as_user(node, "--arrive") or finish(True, f"the copy does not start: {node.log().strip().splitlines()[-1]}")
    got = read_at(net, node, seconds=30)
finish(got != saved, f"the copy has arrived, and serves {len(got or ())} of {len(saved)} saved writes")
