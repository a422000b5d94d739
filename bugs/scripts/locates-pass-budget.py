"""200 connections, with keys that they have made up, each send 1,000 `Locate` queries, which is what one may have open, about a private namespace that has been moved 131 times.

They all send at once, and leave the answers unread. That is done up to nine times, at one member after another. A node may answer "busy" or hang up.
Every node must keep to its memory for clients, and still tell an ordinary client where the namespace is.
--control: each connection sends 10.  MOVES=N sets the moves.
"""

from budgetkit import *

CONNECTIONS, COUNT, MOVES = 200, 10 if CONTROL else 1000, int(os.environ.get("MOVES", 131))
with Big(4, settings="balance = false\n") as net:
    ns, configs = net.create("target"), [part for node in net.nodes for part in ("--config", node.config)]
    for left in range(MOVES, 0, -1):
        move = ("ns", "move", "target", "--to", f"node1,node2,node{4 - left % 2}", *configs, "--timeout", "30s")
        wait(lambda: net.run(*move)[0] == 0, 60) or setup_failed("the namespace did not move")
    head, followers, _ = net.where(ns)
    tokens = [Key().token(ns) for _ in range(CONNECTIONS)]
    messages = [b"".join(query(tag, ns, LOCATE, token) for tag in range(COUNT)) for token in tokens]
    watch = Watch(net.nodes, CONNECTIONS)
    for bursts, node in enumerate([*followers, head] * 3, 1):
        links = list(filter(None, (attempt(lambda: Socket(node.port)) for _ in range(CONNECTIONS))))
        [attempt(lambda: link.send(message)) for link, message in zip(links, messages)]
        watch.sleep(4)
        [link.close() for link in links]
        if not watch.sleep(1):
            break
    watch.finish(
        f"burst {bursts} of {COUNT} look-ups on each of {CONNECTIONS} connections, after {MOVES} moves",
        lambda: (
            len(get(head, f"/v1/ns/{ns.hex()}")[1].get("members", [])) == 3 and net.run("write", "target", "x")[0] == 0
        ),
    )
