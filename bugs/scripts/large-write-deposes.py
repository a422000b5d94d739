"""One write of 1 MiB on an idle network must depose no leader, and be saved.

Five nodes, each able to send 50 Mbit/s to its peers, with no loss or added delay. The leader needs 0.7 s to send its
four copies. Three such writes are sent, far apart. With --control they have 64 KiB.
"""

from hostkit import *

with Network(5) as net:
    net.create("files"), net.create("neighbour")
    shape({node: 50 for node in net.nodes})
    total = lambda name: sum(node.metric(name) for node in net.nodes)
    elections = lambda: sum(sum(node.status()["leader_changes"]["elections"].values()) for node in net.nodes)
    waits, stop, rounds = [], [], []

    def neighbour():
        while not stop:
            began = time.monotonic()
            net.text("write", "neighbour", "bid", "--timeout", "30s")
            waits.append(time.monotonic() - began)
            time.sleep(0.3)

    time.sleep(3)
    thread = background(neighbour)
    for _ in range(3):
        before, sent, began = elections(), total("peer_sent_bytes_total"), time.monotonic()
        code = net.text("write", "files", "--timeout", "20s", stdin="a" * (1 << (16 if CONTROL else 20)))[0]
        took = time.monotonic() - began
        time.sleep(3 if CONTROL else 25)
        rounds.append((code, elections() - before))
        print(
            f"exit {code} after {took:.1f} s, {rounds[-1][1]} elections, {(total('peer_sent_bytes_total') - sent) / 1e6:.0f} MB between nodes"
        )
    stop.append(True)
    thread.join()
count = sum(held for _, held in rounds)
finish(
    count > 1 or any(code for code, _ in rounds),
    f"three lone writes caused {count} elections with every node healthy, and a neighbour's small write waited up to {max(waits):.1f} s",
)
