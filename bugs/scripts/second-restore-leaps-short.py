"""After a second restore the term leaps no further than the lost history's, so a lost move still erases the restored committee.

As lost-charter-erases-restored-committee, but in a network that has been restored before. It is restored once, and backed up anew.
It is restored from the new backups, the seats move, and the new members are lost. A day later it is restored from the same backups again.
With --older the last restore is from the first backups. With --soon there are only two restores, of the same backups and within minutes.
With --fast there are only two as well, a day apart, and n1's clock is a week fast during the first. With --control there is only the last.
"""

from operatorkit import *

MODE = next((flag for flag in ("--control", "--older", "--soon", "--fast") if flag in sys.argv), "")


def clock(offset):
    return {"LD_PRELOAD": os.environ["FAKETIME_LIB"], "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}  # fmt: skip


with Network(before_start=repair(review_every="2s", balance=False)) as net:
    old = list(net.nodes)
    gateway = join(net, "gateway", drained=True)
    via = ("--node", old[0].url)
    net.create("orders")
    time.sleep(2)

    def back_up(name):
        for node in old:
            node.stop()
        for node in old:
            shutil.copytree(node.folder / "data", node.folder / name)
            node.start()
        wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum after the backup")

    def restore(name, first_clock=None):
        for node in old:
            node.alive() and node.stop()
        for node in old:
            reboot_notes(node)
            shutil.rmtree(node.folder / "data")
            shutil.copytree(node.folder / name, node.folder / "data")
            node.start(env=first_clock if node is old[0] else None)
        for node in old:
            net.ok("node", "confirm-restore", "--config", node.config)
        wait(lambda: net.text("status", *via)[0] == 0, 30) or setup_failed("the restore failed")
        print("restored from", name, "in term", old[0].status()["replicas"][0]["term"], flush=True)

    back_up("first")
    if MODE != "--control":
        restore("first", clock("+7d") if MODE == "--fast" else None)
    if MODE == "--fast":
        old[0].stop(), old[0].start()
    if MODE in ("", "--older"):
        back_up("second"), restore("second")
    for name in ("n4", "n5", "n6"):
        join(net, name)
    for node in old:
        net.ok("node", "drain", node.name, "--wait", "--key", f"op-{node.name}", "--timeout", "30s")
    time.sleep(6)
    for node in running(net):
        node.stop()

    if MODE != "--soon":
        net.env |= clock("+1d")  # For all nodes and clients alike.
    restore("first" if MODE else "second")
    for i in range(10):
        last = net.ok("write", "orders", f"NEEDLE{i}", *via)[0]["seq"]
    gateway.start()
    time.sleep(8)
    old[1].stop(), reboot_notes(old[1]), old[1].start()
    time.sleep(15)
    print(net.text("status", *via)[1])
    held = [len(node.status()["replicas"]) for node in old]
    code = net.text("read", "orders", *via)[0]
    for node in running(net):
        node.stop()
finish(
    code != 0,
    f"entries up to {last} were saved after the last restore. After n2's reboot the members hold {held} seats, and a read exits {code}",
)
