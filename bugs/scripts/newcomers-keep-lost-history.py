"""Newcomers keep what they copied of a history that a restore has lost. When the move is repeated, saved writes are lost.

n1, n2 and n3 are backed up. `orders` grows, and is being moved to n4, n5 and n6 when the first three lose their disks. The newcomers never stop.
The three are restored and confirmed beside them, `status` is healthy, and new writes are saved. The operator then repeats the move.
They hold more entries than the leader, so they copy nothing, become the members, and the old members drop the only copies.
With --more the new history is the longer one, and the move never ends. With --control the disks are lost just before the first move.
"""

from operatorkit import *

LARGE, SMALL = 120, 150 if "--more" in sys.argv else 5

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    old = list(net.nodes)
    new = [join(net, name) for name in ("n4", "n5", "n6")]
    net.create("orders", "--public")
    move = ("ns", "move", "orders", "--to", "n4,n5,n6", "--config", configs(net), "--timeout", "60s")
    time.sleep(4)
    for node in net.nodes:
        node.stop()
    for node in net.nodes:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status")[0] == 0, 30) or setup_failed("no quorum after the backup")

    net.ok(
        "write", "orders", "--lines", "--timeout", "60s", stdin="".join(f"lost {i:<1000000}\n" for i in range(LARGE))
    )
    if not CONTROL:
        mover = net.spawn(*move, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        copied = lambda node: node.status()["counters"]["catch_up_bytes"]
        end = time.monotonic() + 30
        while min(map(copied, new)) < 20e6:
            time.monotonic() < end or setup_failed("the move did not begin")
        mover.kill()
    for node in old:
        node.child.kill()
    if any(seat["generation"] for node in new for seat in node.status()["replicas"]):
        setup_failed("the move got too far")
    for node in old:
        node.child.wait()
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
    for node in old:
        node.start()
    time.sleep(8)
    for node in old:
        net.ok("node", "confirm-restore", "--config", node.config)
    wait(lambda: net.text("status")[0] == 0, 30) or setup_failed("the restore failed")
    time.sleep(8)
    print(net.text("status")[1], "seats:", {node.name: len(node.status()["replicas"]) for node in net.nodes})
    results = net.ok("write", "orders", "--lines", stdin="".join(f"saved {i}\n" for i in range(SMALL)))
    saved = {result["seq"]: f"saved {i}" for i, result in enumerate(results)}

    mover = net.spawn(*move)
    has_moved = wait(lambda: mover.poll() is not None, 30) and mover.returncode == 0
    time.sleep(5)
    print(net.text("status")[1], "seats:", {node.name: len(node.status()["replicas"]) for node in net.nodes})
    print(*(f"{node.name}: {node.log().splitlines()[-1][-150:]}" for node in new), sep="\n")
    code, entries, why = net.run("read", "orders")
    kept = {entry["seq"]: entry["data"].strip() for entry in entries}
    lost = [seq for seq in saved if kept.get(seq) != saved[seq]]
finish(
    bool(lost) or not has_moved,
    f"the move {'returned' if has_moved else 'did not return'}. A read exits {code}, and lacks {len(lost)} of {len(saved)} saved writes. "
    f"Entry 3 is {kept.get(3)!r} {why}",
)
