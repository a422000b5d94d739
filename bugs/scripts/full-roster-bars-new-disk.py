"""With the roster's committee short of space, no node with room can be added, and a node that was given a larger disk never gets its seats back.

Three nodes each have a tmpfs. Other files take them to 450 MiB free, below the 512 MiB reserve. With --control they keep their room.
It needs root, and runs in the mount namespace that `run` makes.
"""

from quorumkit import *

mounts, plain = [], Node.init


def init(node, *flags, **more):
    (data := node.folder / "data").mkdir(parents=True)
    need(
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2000m,mode=700", "disk", data]).returncode == 0, "the tmpfs"
    )
    mounts.append(data)
    return plain(node, *flags, **more)


Node.init = init


def resize(node, mib):
    subprocess.run(["mount", "-o", f"remount,size={mib}m", node.folder / "data"], check=True)


with cluster(3) as net:
    try:
        ns = net.create("orders")
        net.ok("write", ns, "one")
        net.key("op-n4")
        net.ok("operator", "admit", "op-n4", "--key", "steward")
        if not CONTROL:
            for node in net.nodes:
                resize(node, 450)
            need(
                wait(
                    lambda: (
                        net.run("write", ns, "x", "--timeout", "2s")[0] == 5
                        and all(status(node)["disk_full"] for node in net.nodes)
                    ),
                    40,
                ),
                "the disks count as full",
            )
        net.nodes.append(fresh := Node(net, "n4"))
        fresh.init("--network", net.id, "--join", net.nodes[0].url)
        added, out, err = net.text("node", "add", fresh.folder / "card.toml", "--key", "op-n4")
        print(f"`node add` exits {added}: {(out + err).strip()[-200:]}")
        node = net.nodes[2]
        print("ok-to-stop exits", net.text("node", "ok-to-stop", "n3")[0])
        node.stop()
        for entry in (node.folder / "data").iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        resize(node, 2000)
        need(node.start("--new-disk"), "n3 starts on a larger disk")
        back = wait(
            lambda: any(key_of(node) in seat["members"] and not seat["catching_up"] for seat in seats(node).values()),
            60,
        )
        print(*node.log().splitlines()[-2:], sep="\n")
        print("status:", " / ".join(net.text("status")[1].strip().splitlines()))
    finally:
        for data in mounts:
            subprocess.run(["umount", "-l", data])
finish(
    not back or added,
    f"`node add` of a node with room exits {added}; the node with a larger, new disk has its seat back within 60 s: {bool(back)}",
)
