"""The manual's way out of backups of different ages elects a shorter log than a running member has applied, and the members' logs part for good.

n2 and n3 are backed up, five writes are saved, and n1 is backed up. All are restored and started. `confirm-restore` and `vouch` are run on each
in turn, a few seconds apart, with n1 last. Then a client writes.
With --control all are confirmed first, and vouched for afterwards.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = net.nodes
    net.create("orders", "--public")

    def settle(why):
        is_whole = lambda: all(
            len(seat["members"]) == 3
            and not (seat["gated"] or seat["catching_up"] or seat["learners"] or seat["outgoing"])
            for node in net.nodes
            for seat in node.status()["replicas"] or [{"members": []}]
        )
        wait(lambda: is_whole() and "and 0 lack" in net.text("status")[1], 60) or setup_failed("not healthy " + why)

    def back_up(node):
        node.stop()
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
        settle("after a backup")

    back_up(n2), back_up(n3)
    for i in range(5):
        net.ok("write", "orders", f"earlier {i}")
    time.sleep(1)
    back_up(n1)
    for node in net.nodes:
        node.stop()
    for node in net.nodes:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
        node.start()
    time.sleep(5)
    for commands in [["confirm-restore"], ["vouch"]] if CONTROL else [["confirm-restore", "vouch"]]:
        for node in n3, n2, n1:
            for command in commands:
                net.ok("node", command, "--config", node.config)
            time.sleep(3)
    print({node.name: [node.status()["replicas"][0][key] for key in ("leads", "applied")] for node in net.nodes})
    codes = [net.text("write", "orders", f"saved {i}", "--timeout", "3s")[0] for i in range(12)]
    time.sleep(15)
    codes.append(net.text("write", "orders", "last")[0])
    said = net.text("status")[1]
    rejected = {node.name: node.log().count("rejected a batch") for node in net.nodes}
finish(
    any(rejected.values()) or "and 0 lack" not in said,
    f"writes exited {codes}. Batches rejected: {rejected}. `status` says {said!r}",
)
