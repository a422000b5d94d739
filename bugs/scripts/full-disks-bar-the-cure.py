"""Three founders' disks fall below the reserve. Their operators try the cures that the alerts and `doctor` advise: add a node, and drain.
Then one of them swaps its disk for a large one. Default settings. With --control the disks keep their room.
"""

from operatorkit import *

disks, plain = [], Node.init


def on_tmpfs(node):
    (data := node.folder / "data").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g,mode=700", "disk", data]).returncode and setup_failed(
        "no tmpfs"
    )
    disks.append(data)
    return plain(node)


Node.init = on_tmpfs
with Network() as net:
    try:
        n1, n2, n3 = net.nodes
        Node.init = plain
        net.create("orders")
        join(net, "spare", drained=True)
        net.ok("operator", "admit", net.key("op-n5"), "--key", "steward")
        (n5 := Node(net, "n5")).init()
        for disk in [] if CONTROL else disks:
            subprocess.run(["mount", "-o", "remount,size=480m", disk], check=True)
        CONTROL or wait(
            lambda: (
                net.run("write", "orders", "bid", "--timeout", "1s")[0]
                and all(seats(node)["disk_full"] for node in (n1, n2, n3))
            ),
            40,
        ) or setup_failed("not full")
        tried = {
            "add": net.text("node", "add", n5.folder / "card.toml", "--key", "op-n5"),
            "drain --undo": net.text("node", "drain", "spare", "--undo", "--key", "op-spare"),
        }
        n3.stop()
        subprocess.run(["umount", disks.pop()], check=True)
        n3.start("--new-disk") or setup_failed(n3.log()[-300:])
        back = wait(lambda: seats(n3)["total"] > 0, 40)
        print(*tried.items(), net.text("status")[1], complaints(n3)[-1:], sep="\n")
    finally:
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
codes = {name: answer[0] for name, answer in tried.items()}
finish(
    any(codes.values()) or not back,
    f"the commands exit {codes}, and the node with a large new disk has its seats back: {back}",
)
