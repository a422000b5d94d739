"""Two members cannot dial each other, since the addresses that the roster lists for them take no connections. Both reach the third.

`ok-to-stop` for that third must not approve an outage. With --control the two can be dialled.
"""

from operatorkit import *

with Network() as net:
    ns = net.create("orders")
    leader = net.leader(ns)
    others = [node for node in net.nodes if node is not leader]
    doors = [Relay(node.peer) for node in others]
    for node, door in zip(others, doors):
        net.ok("node", "init", "--peers-advertise", f"127.0.0.1:{door.port}", cwd=node.folder)
        net.ok("node", "add", node.folder / "card.toml", "--key", f"op-{node.name}")
    time.sleep(2)
    for node, door in zip(others, doors):
        door.targets = door.targets if CONTROL else []
    for node in others:
        node.stop()
        node.start()
        time.sleep(3)
    net.ok("write", ns, "one", "--timeout", "20s")
    status = net.text("status")
    approved = net.text("node", "ok-to-stop", leader.name)[0] == 0
    write = None
    if approved:
        leader.stop()
        write = net.run("write", ns, "two", "--node", others[0].url, "--timeout", "15s")[0]
finish(
    write,
    f"status exits {status[0]}; ok-to-stop approves the leader: {approved}; a write after that stop exits {write}",
)
