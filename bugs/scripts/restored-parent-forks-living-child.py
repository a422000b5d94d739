"""A committee that is restored from backups gives numbers in a namespace which has since got a committee of its own elsewhere.

All six nodes are stopped and backed up. `orders` is then moved to n4, n5 and n6, which keep their disks and never stop again.
n1, n2 and n3, the members of 00/0, lose their data, and are restored and confirmed as docs/operators.md says.
With --control the namespace has its own committee before the backup, and moves after it all the same.
"""

from operatorkit import *

with Network(before_start=repair(balance=False)) as net:
    old = list(net.nodes)
    new = [join(net, name) for name in ("n4", "n5", "n6")]
    net.create("orders", "--public", *["--own-committee"] * CONTROL)
    net.ok("write", "orders", "before the backup")
    time.sleep(3)
    for node in net.nodes:
        node.stop()
    for node in net.nodes:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum after the backup")
    net.ok("ns", "move", "orders", "--to", "n4,n5,n6", "--config", configs(net), "--timeout", "30s")
    real = net.ok("write", "orders", "the real entry", "--receipt", "real.receipt")[0]["seq"]
    time.sleep(3)

    for node in old:
        node.stop(signal.SIGKILL)
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
    for node in old:
        node.start()
    time.sleep(15)
    print(net.text("status", "--committees", "--node", old[0].url)[1])
    for node in old:
        net.ok("node", "confirm-restore", "--config", node.config)

    saved = {}
    for i in range(40):
        code, lines, _ = net.run("write", "orders", f"after {i}", "--node", old[1].url, "--receipt", f"{i}.receipt")
        if code == 0:
            saved[i] = lines[0]["seq"]
        time.sleep(0.25)
    saved or setup_failed("nothing was saved after the restore")
    kept = {entry["seq"]: entry.get("data") for entry in net.ok("read", "orders", "--node", new[0].url)}
    lost = {i: seq for i, seq in saved.items() if kept.get(seq) != f"after {i}"}
    first = min(saved)
    verify = [net.text("verify", file)[0] for file in ("real.receipt", f"{first}.receipt")]
finish(
    bool(lost),
    f"one write was saved at {real}, and the first after the restore at {saved[first]}; verify exits {verify}; "
    f"{len(lost)} of {len(saved)} writes that were saved after the restore are not in the log",
)
