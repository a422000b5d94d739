"""A backup of 0.3.0 that leaves out the secret `admin.token`, and is put back with `rsync --inplace`, is still taken for the original.

It is old-backup-in-place-forks with `--exclude=admin.token` on both rsyncs. With --control nothing is excluded.
"""

from operatorkit import *

new = fieldnet.BIN
use_binary(
    os.environ.get("KEELWAY_OLD_BIN" if "--0.2.0" in sys.argv else "KEELWAY_LAST_BIN") or setup_failed("no old build")
)
shutil.which("rsync") or setup_failed("no rsync")


def rsync(source, target):
    subprocess.run(
        [
            "rsync",
            "-a",
            "--delete",
            "--inplace",
            *([] if CONTROL else ["--exclude=admin.token"]),
            f"{source}/",
            f"{target}/",
        ],
        check=True,
    )


with Network(size=1, before_start=repair(review_every="1s")) as net:
    (first,) = net.nodes
    data, backup = first.folder / "data", first.folder / "backup"
    net.create("orders")
    first.stop()
    rsync(data, backup)
    use_binary(new)
    first.start() or setup_failed("it did not start after the upgrade")
    others = [join(net, "n2"), join(net, "n3")]
    wait(lambda: len(net.ok("ns", "show", net.id)[0]["members"]) == 3, 60) or setup_failed("it did not grow")
    wait(lambda: net.text("node", "ok-to-stop", "n1")[0] == 0, 20) or setup_failed("no quorum without n1")
    real = net.ok("write", "orders", "the real entry", "--receipt", "real.receipt")[0]["seq"]

    first.stop()
    reboot_notes(first)
    rsync(backup, data)
    if "--no-pause" not in sys.argv:
        for node in others:
            node.child.send_signal(signal.SIGSTOP)
    first.start() or setup_failed("it did not start: " + first.log()[-300:])
    time.sleep(4)
    code, lines, _ = net.run(
        "write", "orders", "after the restore", "--receipt", "second.receipt", "--node", first.url, "--timeout", "4s"
    )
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
