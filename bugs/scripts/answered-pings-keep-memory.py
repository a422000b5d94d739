"""Connections with no key come one after another. Each sends 150,000 pings in one message of 150 kB, reads all the answers a moment later, and then stays idle.

So at most one connection has anything waiting. The node may hang up. It must keep to its memory for clients, and still answer a ping and save a write.
--control: each connection closes once it has its answers.
"""

from budgetkit import *

CONNECTIONS, PINGS, HELLO_BYTES = 200, 150_000, 76
with Network() as net:
    ns, node, links = net.create("other"), net.nodes[0], []
    watch, end = Watch(net.nodes, CONNECTIONS), now() + 100

    def ping(link, count, pause):
        link.s.settimeout(3)
        link.send(b"\4" * count)
        time.sleep(pause)
        left = count * HELLO_BYTES
        while left > 0:
            left -= len(link.message())
        return True

    def answers_pings(link):
        return all(link.send(b"\4") or link.message()[:1] == b"\0" for _ in range(10))

    while len(links) < CONNECTIONS and now() < end and not watch.broken:
        counted = node.metric("client_memory_bytes")
        links.append(link := attempt(lambda: Socket(node.port)))
        link and attempt(lambda: ping(link, PINGS, 0.2))
        link and CONTROL and link.close()
    watch.finish(
        f"{len(links)} connections that have read the answers to {PINGS} pings, which the node counted as {counted / 2**20:.0f} MiB",
        lambda: (
            answers_pings(Socket(node.port)) and Socket(node.port).submit(net.owner.write(ns, data(b"x")))[0] == "saved"
        ),
    )
