"""A dead member is never replaced while the committee's lead moves more often than `dead_after`.

Four nodes, so there is a spare. The waits are shortened in the defaults' own proportions: `review_every` 1 s,
`lasting` 3 s and `dead_after` 30 s. One member is killed. A writer uses one live member's site for 15 s, then the
other's, and the lead follows it, as documented. With --control the writer stays at one site.
"""

import threading
from quorumkit import *
import keelway

with cluster(4, 'review_every = "1s"\nlasting = "3s"\ndead_after = "30s"') as net:
    ns = net.create("orders")
    time.sleep(3)
    head = net.leader(ns)
    other, dead = (node for node in members(net, ns) if node is not head)
    key = keelway.Key.load(net.home / "home/keys/me.key")
    clients = [keelway.connect([node.url], net.id, key=key) for node in (other, head)]
    dead.stop(signal.SIGKILL)
    began, on, leaders = now(), True, []

    def write():
        while on:
            try:
                clients[1 if CONTROL else int((now() - began) / 15) % 2].write(ns, "x")
            except keelway.WriteError:
                pass
            time.sleep(0.01)

    (writer := threading.Thread(target=write)).start()
    try:
        while (stays := dead in (members(net, ns) or [dead])) and now() < began + 120:
            time.sleep(1)
    finally:
        on = False
        writer.join()
    took = now() - began
    [client.close() for client in clients]
    moves = sum(node.log().count("its writers are at another site") for node in net.nodes)
finish(
    stays,
    f"with `dead_after` at 30 s and a spare, the dead node is still a member after {took:.0f} s: {stays}; the lead moved {moves} times",
)
