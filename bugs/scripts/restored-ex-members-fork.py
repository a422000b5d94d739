"""Three nodes that hold no seat any more are restored from ordinary backups, without their notes. Default settings.

The founders are backed up while stopped. Three more nodes join, and the founders are drained: they go on serving clients.
No disk of any present member is ever touched. With --control the founders only reboot.
With --join their settings name the new nodes in `join`, as docs/operators.md advises, and those are paused during the write.
"""

from operatorkit import *

with Network() as net:
    founders = list(net.nodes)
    ns = net.create("orders")
    net.ok("write", "orders", "before the backup")
    for node in founders:
        node.stop()
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
        wait(lambda: net.text("node", "ok-to-stop", founders[-1].name)[0] == 0, 10)

    members = [join(net, name) for name in ("n4", "n5", "n6")]
    for node in founders:
        net.ok("node", "drain", node.name, "--wait", "--key", f"op-{node.name}", "--timeout", "30s")
    real = net.ok("write", "orders", "the real entry", "--receipt", "real.receipt", "--node", members[0].url)[0]["seq"]
    for node in founders:
        net.ok("profile", "add", "founders", "--network", net.id, "--key", "me", "--node", node.url)
    net.ok("profile", "use", "main")
    time.sleep(3)

    for node in founders:
        node.stop()
        reboot_notes(node)
        if not CONTROL:
            shutil.rmtree(node.folder / "data")
            (node.folder / "backup").rename(node.folder / "data")
        if "--join" in sys.argv:
            net.ok("node", "init", "--network", net.id, "--join", ",".join(one.url for one in members), cwd=node.folder)
    if "--join" in sys.argv:
        for node in members:
            node.child.send_signal(signal.SIGSTOP)
    for thread in [background(node.start) for node in founders]:
        thread.join()
    if "--join" not in sys.argv:
        time.sleep(30)

    code, lines, err = net.run(
        "write",
        "orders",
        "after the restore",
        "--receipt",
        "second.receipt",
        "--profile",
        "founders",
        "--timeout",
        "20s",
    )
    print("write through a founder:", code, lines, err)
    if "--join" in sys.argv:
        for node in members:
            node.child.send_signal(signal.SIGCONT)
        time.sleep(10)
    print("status through a founder:", net.text("status", "--profile", "founders")[:2])
    read = lambda *via: {
        entry["seq"]: entry["data"] for entry in net.run("read", "orders", *via)[1] if entry["kind"] == "data"
    }
    through_founder, through_member = read("--profile", "founders"), read("--node", members[0].url)
    print("read through a founder:", through_founder, "\nread through a member: ", through_member)
    print("receipts verify:", [net.text("verify", file)[0] for file in ("real.receipt", "second.receipt")])
    second = lines[0]["seq"] if code == 0 else None
    is_lost = second is not None and through_member.get(second) != "after the restore"
    differs = any(through_member.get(seq) != data for seq, data in through_founder.items())
finish(
    is_lost or differs,
    f"one write was saved at {real}, and a later one at {second}; the later one is in the members' log: {not is_lost}; readers differ: {differs}",
)
