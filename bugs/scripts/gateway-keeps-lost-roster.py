"""The members of the roster's committee are restored from backups. A gateway with no seat keeps its data, and runs on.

Two nodes were listed after the backups, so those entries are lost, and their numbers go to three nodes that join after the restore.
The seats then move to the new nodes, and the founders are stopped. With --control the roster does not grow between backup and restore.
"""

from restorekit import *

with Network(before_start=repair(review_every="2s")) as net:
    founders = list(net.nodes)
    net.create("orders")
    gateway = join(net, "gateway", drained=True)
    is_level = lambda: wait(lambda: gateway.status()["roster_size"] >= running(net)[0].status()["roster_size"], 30)
    copy_folders(net, "backup", founders)
    for name in [] if CONTROL else ["lost1", "lost2"]:
        join(net, name, drained=True).stop()
    is_level() or setup_failed("the gateway did not read the roster")

    put_back(founders, "backup")
    recover(net, "orders", lost=[node for node in net.nodes if not node.alive()])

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
