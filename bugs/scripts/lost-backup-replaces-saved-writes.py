"""One member is put back from a copy of a history that a recovery has undone. Its entries must replace no saved write.

Three nodes are copied on Monday and on Tuesday. All are put back to Monday, must save nothing by themselves, and are recovered. Five entries are saved.
n1 is then put back from Tuesday, whose log is the longer. It comes to lead, n2 is stopped after a yes from `ok-to-stop`, and n3 gets a new disk.
This is played with `cp` on stopped nodes, and with `rsync -a --delete`, also `--inplace`, from snapshots of running ones. With --control n1 is put back from Monday."""

from restorekit import *


def snapshot(net: Network, name: str) -> None:
    time.sleep(7)
    for node in net.nodes:
        node.child.send_signal(signal.SIGSTOP)
    for node in net.nodes:
        subprocess.run(["cp", "-a", node.folder / "data", node.folder / name], check=True)
        node.child.send_signal(signal.SIGCONT)
    time.sleep(7)


def rsync(nodes: list[Node], name: str, *flags: str) -> None:
    for node in nodes:
        node.stop(signal.SIGKILL)
    for node in nodes:
        reboot_notes(node)
        subprocess.run(["rsync", "-a", "--delete", *flags, f"{node.folder / name}/", node.folder / "data"], check=True)
        node.start()


for keep, bring_back in (
    (copy_folders, put_back),
    (snapshot, rsync),
    (snapshot, lambda nodes, name: rsync(nodes, name, "--inplace")),
):
    with Network(before_start=repair(review_every="2s", balance=False)) as net:
        n1, n2, n3 = net.nodes
        net.create("orders", "--public")
        saved = save(net, "first", 1)
        keep(net, "monday")
        save(net, "lost", 30)
        keep(net, "tuesday")
        bring_back(net.nodes, "monday")
        if net.text("write", "orders", "early", "--timeout", "6s")[0] == 0:
            finish(True, "the copies give a number again, with no decree")
        recover(net, "orders")
        saved |= save(net, "saved", 5)
        bring_back([n1], "monday" if CONTROL else "tuesday")
        settle(net, "after n1's return")
        lead(net, n1)
        demand(net, saved, "with n1 as the leader")
        net.ok("node", "ok-to-stop", "n2")
        n2.stop()
        saved |= save(net, "without n2", 2)
        n2.start()
        settle(net, "after n2's return")
        new_disk(n3)
        wait(lambda: n3.status()["replicas"], 30)
        settle(net, "after n3's new disk")
        demand(net, saved, "after n3's new disk")
finish(False, "every saved write was kept")
