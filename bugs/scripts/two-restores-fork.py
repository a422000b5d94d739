"""How many restores revive a committee that has moved? The third founder is merely down while it is replaced.

Two founders are backed up while stopped. The third goes down. Three nodes join, and all founders are drained. Later the two are
restored without their notes (--restores N for another number, --control for none), and the third is simply started again.
With --in-turn each founder is down while it is replaced, one after another. With --restart the others keep their notes.
"""

from operatorkit import *

RESTORES = 0 if CONTROL else int(sys.argv[sys.argv.index("--restores") + 1]) if "--restores" in sys.argv else 2

with Network() as net:
    founders = list(net.nodes)
    net.create("orders")
    net.ok("write", "orders", "before the backup")
    for node in founders[:2]:
        node.stop()
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
        wait(lambda: net.text("node", "ok-to-stop", founders[-1].name)[0] == 0, 10)
    for node in founders:
        net.ok("profile", "add", "founders", "--network", net.id, "--key", "me", "--node", node.url)
    net.ok("profile", "use", "main")

    founders[2].stop()
    members = [join(net, name) for name in ("n4", "n5", "n6")]
    for node in reversed(founders):
        if "--in-turn" in sys.argv and node.alive():
            node.stop()
        net.ok("node", "drain", node.name, "--key", f"op-{node.name}", "--timeout", "30s")
        sits = lambda one: (
            key_of(node) in get(f"http://127.0.0.1:{one.admin}/status", 3)[1]
            and any(
                key_of(node) in seat["members"] + seat["outgoing"]
                for seat in json.loads(get(f"http://127.0.0.1:{one.admin}/status", 3)[1])["replicas"]
            )
        )
        wait(lambda: not any(map(sits, running(net))), 40) or setup_failed(f"{node.name} keeps its seat")
    real = net.ok("write", "orders", "the real entry", "--receipt", "real.receipt", "--node", members[0].url)[0]["seq"]
    time.sleep(3)

    for at, node in enumerate(founders):
        if node.alive():
            node.stop()
        if at < RESTORES or "--restart" not in sys.argv:
            reboot_notes(node)
        if at < RESTORES:
            shutil.rmtree(node.folder / "data")
            (node.folder / "backup").rename(node.folder / "data")
    if "--apart" in sys.argv:
        for node in members:
            node.child.send_signal(signal.SIGSTOP)
    for thread in [background(node.start) for node in founders]:
        thread.join()
    time.sleep(10)

    code, lines, err = net.run(
        "write",
        "orders",
        "after the restore",
        "--receipt",
        "second.receipt",
        "--profile",
        "founders",
        "--timeout",
        "10s",
    )
    print("write through a founder:", code, lines, err)
    for node in members:
        node.child.send_signal(signal.SIGCONT)
    time.sleep(3)
    read = lambda *via: {
        entry["seq"]: entry["data"]
        for entry in net.run("read", "orders", "--timeout", "10s", *via)[1]
        if entry["kind"] == "data"
    }
    through_founder, through_member = read("--profile", "founders"), read("--node", members[0].url)
    print("read through a founder:", through_founder, "\nread through a member: ", through_member)
    print("receipts verify:", [net.text("verify", file)[0] for file in ("real.receipt", "second.receipt")])
    second = lines[0]["seq"] if code == 0 else None
    is_lost = second is not None and through_member.get(second) != "after the restore"
    differs = any(through_member.get(seq) != data for seq, data in through_founder.items())
finish(
    is_lost or differs,
    f"after {RESTORES} restores, one write was saved at {real}, and a later one at {second}; that one is lost: {is_lost}; readers differ: {differs}",
)
