"""The members of the roster's committee are restored from backups. A gateway with no seat keeps its data, and runs on.

Two nodes were listed after the backups, so those entries are lost, and their numbers go to three nodes that join after the restore.
The seats then move to the new nodes, and the founders are stopped. With --control the roster does not grow between backup and restore.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s")) as net:
    founders = list(net.nodes)
    net.create("orders")
    gateway = join(net, "gateway", drained=True)
    is_level = lambda: wait(lambda: gateway.status()["roster_size"] >= running(net)[0].status()["roster_size"], 30)
    for node in founders:
        node.stop()
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
        wait(lambda: net.text("node", "ok-to-stop", "n1")[0] == 0, 20)
    for name in [] if CONTROL else ["lost1", "lost2"]:
        join(net, name, drained=True).stop()
    is_level() or setup_failed("the gateway did not read the roster")

    for node in founders:
        node.stop(signal.SIGKILL)
    for node in founders:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
        node.start()
        net.ok("node", "confirm-restore", "--config", node.config)
    wait(lambda: net.text("status", "--node", founders[0].url)[0] == 0, 30) or setup_failed("the restore failed")

    members = [join(net, name) for name in ("n4", "n5", "n6")]
    for node in founders:
        net.ok("node", "drain", node.name, "--wait", "--key", f"op-{node.name}", "--timeout", "30s")
    time.sleep(10)
    print("doctor on the gateway exits", net.text("node", "doctor", "--config", gateway.config)[0])
    for node in founders:
        node.stop()
    gateway.stop(), gateway.start()
    time.sleep(15)
    book = lambda node: sorted(one["name"] for one in json.loads(get(f"{node.url}/v1/nodes")[1])["nodes"])
    ours, theirs = book(gateway), book(members[0])
    print("roster sizes:", gateway.status()["roster_size"], members[0].status()["roster_size"])
    print("the roster through the gateway:", get(f"{gateway.url}/v1/ns/{net.id}")[0], complaints(gateway)[-2:])
    print("status through the gateway:", net.text("status", "--node", gateway.url))
finish(ours != theirs, f"the gateway lists {ours}, and a member {theirs}")
