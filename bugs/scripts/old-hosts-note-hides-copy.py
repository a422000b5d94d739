"""Two of three nodes move to new hosts as docs/operators.md says, and the move is rolled back from archives that were made just before it.

The old folders were deleted, and no archive holds a restart note. The nodes keep their addresses, as with names in DNS, so a host is its `notes` folder.
The third node keeps all its data, and is restarting during the rollback. After a recovery the saved write must be readable.
With --control the old hosts have rebooted meanwhile.
"""

from restorekit import *


def unpack(node, archive, notes):
    shutil.rmtree(node.folder / "data")
    subprocess.run(["tar", "-xf", archive], cwd=node.folder, check=True)
    net.ok("node", "init", "--notes", notes, cwd=node.folder)


with Network() as net:
    *movers, third = net.nodes
    ns = net.create("orders")
    net.ok("write", "orders", "before the move")
    for thread in [background(node.stop) for node in movers]:
        thread.join()
    for node in movers:
        subprocess.run(["tar", "-cf", "data.tar", "data"], cwd=node.folder, check=True)
        net.ok("node", "depart", "--config", node.config)
        subprocess.run(["tar", "-cf", "departed.tar", "data"], cwd=node.folder, check=True)
        (new_host := net.notes / f"new-{node.name}").mkdir()
        unpack(node, "departed.tar", new_host)
        node.start("--arrive") or setup_failed("it did not start on the new host")
    wait(lambda: net.text("node", "ok-to-stop", "n3")[0] == 0, 30) or setup_failed("the move did not end")
    real = net.ok("write", "orders", "on the new hosts", "--receipt", "real.receipt")[0]["seq"]
    time.sleep(2)

    for node in net.nodes:
        node.stop()
    for node in movers:
        unpack(node, "data.tar", node.notes)
        if CONTROL:
            reboot_notes(node)
        node.start() or setup_failed("it did not start on the old host")
    code, lines, _ = net.run("write", "orders", "after the rollback", "--receipt", "second.receipt", "--timeout", "10s")
    print("write:", code, lines, "\nstatus:", net.text("status")[:2])
    third.start()
    time.sleep(5)
    recover(net, "orders")
    print("status with all three:", net.text("status")[:2], "the third runs:", third.alive(), complaints(third)[-2:])
    log = {one["seq"]: one.get("data") for one in net.run("read", "orders", "--node", movers[0].url)[1]}
    print("log:", log, "receipts verify:", [net.text("verify", f"{name}.receipt")[0] for name in ("real", "second")])
    second = lines[0]["seq"] if code == 0 else None
finish(
    second == real or log.get(real) != "on the new hosts",
    f"a write was saved at {real}, and one after the rollback at {second}; entry {real} is now {log.get(real)!r}",
)
