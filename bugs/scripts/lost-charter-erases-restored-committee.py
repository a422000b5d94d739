"""A network that was restored, and has worked since, erases its data when one member reboots.

n1, n2 and n3 are stopped and backed up. Their seats later move to n4, n5 and n6, which are then lost for good. The three are restored and
confirmed, and save new writes. A gateway that never held a seat, and was off meanwhile, is started again, and all is well. Then n2 reboots.
With --one only n3's seat had moved. With --control the gateway was already off when the seats moved.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    old, moved = list(net.nodes), 1 if "--one" in sys.argv else 3
    gateway = join(net, "gateway", drained=True)
    net.create("orders")
    time.sleep(2)
    for node in old:
        node.stop()
    for node in old:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum after the backup")
    if CONTROL:
        gateway.stop()
    new = [join(net, name) for name in ("n4", "n5", "n6")[:moved]]
    for node in old[-moved:]:
        net.ok("node", "drain", node.name, "--wait", "--key", f"op-{node.name}", "--timeout", "30s")
    time.sleep(6)
    for node in running(net):
        node.stop()

    for node in old:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
        node.start()
    for node in old:
        net.ok("node", "confirm-restore", "--config", node.config)
    via = ("--node", old[0].url)
    wait(lambda: net.text("status", *via)[0] == 0, 30) or setup_failed("the restore failed")
    for i in range(30):
        last = net.ok("write", "orders", f"NEEDLE{i}", *via)[0]["seq"]
    gateway.start()
    time.sleep(15)
    print("with the gateway back, status exits", net.text("status", *via)[0])

    old[1].stop(), reboot_notes(old[1]), old[1].start()
    time.sleep(10)
    print(net.text("status", *via)[1])
    held = [len(node.status()["replicas"]) for node in old]
    # Nothing brings it back: not stopping the gateway, a restart, a confirmation or a vouch.
    gateway.stop()
    for node in old:
        node.stop(), node.start()
    for node in old:
        for word in ("confirm-restore", "vouch") if held != [1, 1, 1] else ():
            net.ok("node", word, "--config", node.config)
    time.sleep(8)
    code = net.text("read", "orders", *via)[0]
    has = lambda node: any(b"NEEDLE" in path.read_bytes() for path in (node.folder / "data").rglob("*.segment"))
    disks = [node.name for node in old if has(node)]
finish(
    code != 0,
    f"entries up to {last} were saved after the restore. After n2's reboot the members hold {held} seats, "
    f"a read exits {code}, and the payloads are on the disks of {disks}",
)
