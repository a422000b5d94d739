"""Two members are put back in turn from their own fresh backups with `cp -a`, and each is taken back by its committee. A write is saved by those two.
The power then fails on all three. The nodes never flushed the files that they were started on, so they cannot start again.
With --control the operator runs `sync` after each copy."""

import fcntl
import struct

from recordkit import *

sh = lambda *args: subprocess.run(list(map(str, args)), check=True)


def scene(net):
    def mount(path):
        image = path.with_name("img")
        if not image.exists():
            (
                sh("truncate", "-s", "2G", image),
                sh("mkfs.ext4", "-q", "-J", "size=16", "-N", 4000, image),
                net.mounts.append(path),
            )
        sh("mount", "-o", "loop,noinit_itable", image, path)

    net.mount = mount
    *restored, third = nodes = net.found(small_disks=True)
    ns = net.run("ns", "create", "lot")["ns"]
    for node in restored:
        node.stop(signal.SIGTERM)
        (
            sh("cp", "-a", node.data, node.folder / "backup"),
            shutil.rmtree(node.data),
            sh("cp", "-a", node.folder / "backup", node.data),
        )
        CONTROL and sh("sync", "-f", node.data)
        node.lose_notes(), node.start()
        until(
            "it is taken back", lambda: (net.command("write", ns, "x"), node.replica("00/0").get("gated") is False)[1]
        )
    third.stop(signal.SIGTERM)
    seq = net.run("write", ns, "the bid")["seq"]
    for node in nodes:
        node.child and node.send(signal.SIGSTOP)
        disk = os.open(node.folder / "disk", os.O_RDONLY)
        fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, which drops what is not flushed.
        os.close(disk), node.stop(), sh("umount", node.folder / "disk"), mount(node.folder / "disk"), node.lose_notes()
    for node in nodes:
        node.start()
    read = net.command("read", ns, "--from", seq, "--timeout", "20s")
    down = {
        node.name: node.log().strip().split("\n")[-1].replace(str(node.folder), "")[:90]
        for node in nodes
        if node.child.poll() is not None
    }
    if down:  # As the error advises.
        for node in restored:
            empty = [
                str(path.relative_to(node.data))
                for path in node.data.rglob("*")
                if path.is_file() and not path.stat().st_size
            ]
            node.stop(), (node.data / "label").unlink(), node.start(), time.sleep(2)
            print(
                node.name,
                "has empty files",
                empty,
                "and without its label exits",
                node.child.poll(),
                node.log().strip().split("\n")[-1][:250],
            )
        again = net.command("read", ns, "--from", seq, "--timeout", "15s")
        print("`read` then exits", again.returncode, again.stdout)
    return (
        "the bid" not in read.stdout,
        f"the bid was saved at {seq}; after the power cut `read` exits {read.returncode}, and these have exited: {down}",
    )


main(scene)
