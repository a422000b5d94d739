"""Nodes whose restart notes prove that their disks were rolled back must not give numbers again.

Each node's file system is rolled back to a snapshot, as `zfs rollback` does, and no host reboots. So each note says that the
disk had come further, which no power cut explains. The committee may wait, but must not reuse a number.
Hard links stand in for the snapshot, since they keep the files' identities. With --control the folders are also marked as copies.
"""

from decreekit import *


def snapshot(node: Node) -> dict[Path, bytes]:
    shutil.copytree(data := node.folder / "data", node.folder / "links", copy_function=os.link)
    return {file.relative_to(data): file.read_bytes() for file in data.rglob("*") if file.is_file()}


def roll_back(node: Node, files: dict[Path, bytes]) -> None:
    data = node.folder / "data"
    for file in [file for file in data.rglob("*") if file.is_file()]:
        file.unlink()
    for name, content in files.items():
        if not (CONTROL and name.name == "origin"):
            os.link(node.folder / "links" / name, data / name)
        (data / name).write_bytes(content)


with Network(3, THREE) as net:
    net.create("orders")
    saved = save(net, "early", 5)
    time.sleep(7)
    for node in net.nodes:
        node.child.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    snapshots = [snapshot(node) for node in net.nodes]
    for node in net.nodes:
        node.child.send_signal(signal.SIGCONT)
    saved |= save(net, "late", 20)
    for node in net.nodes:
        node.stop()
    for node, files in zip(net.nodes, snapshots):
        roll_back(node, files)
        node.start()
    again = write_at(net, net.nodes[0], "after", seconds=15)
    print(complaints(net.nodes[0]))
finish(again in saved, f"after {max(saved)} was saved, the next write gets number {again}")
