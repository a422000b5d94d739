"""A founder's folder is backed up just after `node init`, as one does to keep its key, and is put back after a disk failure.

The network was founded on that node, and has grown to three. The other two keep their disks, and are paused for 8 s as it starts.
With --control the backup is made after the node's first start.
"""

from operatorkit import *

fast = repair(review_every="1s")  # Only to shorten the wait for the committee to grow.


def back_up(node):
    shutil.copytree(node.folder / "data", node.folder / "backup")


def prepare(node):
    fast(node)
    if node.name == "n1" and CONTROL:
        node.start(), node.stop()
    if node.name == "n1":
        back_up(node)


with Network(size=1, before_start=prepare) as net:
    (first,) = net.nodes
    others = [join(net, "n2"), join(net, "n3")]
    wait(lambda: len(net.ok("ns", "show", net.id)[0]["members"]) == 3, 60) or setup_failed("it did not grow")
    wait(lambda: net.text("node", "ok-to-stop", "n1")[0] == 0, 20) or setup_failed("no quorum without n1")
    net.create("orders")
    real = net.ok("write", "orders", "the real entry", "--receipt", "real.receipt")[0]["seq"]

    first.stop(signal.SIGKILL)
    reboot_notes(first)
    shutil.rmtree(first.folder / "data")
    (first.folder / "backup").rename(first.folder / "data")
    if "--no-pause" not in sys.argv:
        for node in others:
            node.child.send_signal(signal.SIGSTOP)
    if not first.start():
        "--new-disk" in first.log() or setup_failed("it did not start")
        print("it refuses the backup, and is given a new disk as it says")
        shutil.rmtree(first.folder / "data")
        first.start("--new-disk") or setup_failed("it did not start on a new disk")
    via = ("--node", first.url, "--timeout", "4s")
    time.sleep(4)
    print("create:", net.run("ns", "create", "orders", *via)[:2])
    code, lines, _ = net.run("write", "orders", "after the restore", "--receipt", "second.receipt", *via)
    print("write:", code, lines)
    for node in others:
        node.child.send_signal(signal.SIGCONT)
    time.sleep(10)
    read = lambda node: {one["seq"]: one["data"] for one in net.run("read", "orders", "--node", node.url)[1][1:]}
    its_log, log = read(first), read(others[0])
    print("through n1:", its_log, "\nthrough n2:", log, "\nstatus:", net.text("status", "--node", others[0].url)[:2])
    print("receipts verify:", [net.text("verify", f"{name}.receipt")[0] for name in ("real", "second")])
    print("n1 said that its data is a copy:", "is a copy" in first.log())
    second = lines[0]["seq"] if code == 0 else None
finish(
    second is not None and log.get(second) != "after the restore",
    f"one write was saved at {real}, and one after the restore at {second}; the committee's log is {log}",
)
