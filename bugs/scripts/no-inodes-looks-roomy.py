"""When a node stops because its file system has no inodes left, its message or `node doctor` must say so.

Another program uses up the inodes of a disk that has 3 GiB free. With --control it leaves them alone.
"""

from hostkit import *

with Network() as net:
    net.create("bids")
    node = net.nodes[0]
    node.stop()
    data = node.folder / "data"
    sh(f"mount -t tmpfs -o size=3g,nr_inodes=200,mode=700 tmpfs {data}")
    try:
        if not node.start("--new-disk") or not wait(lambda: " 0 lack" in net.text("status")[1], 30):
            print(f"setup failed: {node.log()[-300:]}")
            sys.exit(2)
        for number in range(0 if CONTROL else os.statvfs(data).f_favail):
            (data / f"other-{number}").touch()
        stopped = wait(lambda: net.text("write", "bids", "one") and not node.alive(), 15)
        disk = next(
            line for line in net.run("node", "doctor", "--timeout", "2s", cwd=node.folder)[1] if line["check"] == "disk"
        )
    finally:
        sh(f"umount -l {data}")
    said = node.log().strip().rpartition("stopping: ")[2] if stopped else ""
finish(
    bool(stopped) and disk["ok"] and "inode" not in said,
    f"the node {f'stops with {said[:60]!r}' if stopped else 'runs on'}, and doctor calls the disk {'ok' if disk['ok'] else 'wrong'}: {disk['message']}",
)
