#!/usr/bin/env python3
"""A write that is alone in its committee costs about 37 messages between nodes, 10 flushes and 55 turns.

Steps: `keelway dev` with 200 nodes and committees of five, and 3,000 namespaces that have gone to sleep. Each gets one
write of 64 bytes, 100 a second, through a gateway drawn at random. The script sums all nodes' metrics, takes away what
the idle network did in as long a time, and prints the rest for each write. Idle nodes talk in bursts, so the messages
are good to about 3. With --control the same writes come 50 at a time to one namespace, and share batches.
It stands above 24 messages or 40 turns. The floor is 14 messages, or 16 by way of a follower, and those limits need no
change of a promise.

Cause: a lone write takes the way that was made for busy committees, in which each of these is shared by a batch.
- `Route::assign` (crates/gateway/src/route.rs) sends it to a follower while the route is new, and in a large network
  most routes stay new. That adds a `Forward`, four `Manifest`s (`Lead::announce`, crates/member/src/lead/flight.rs),
  four more `Signed` (`Certifier::sign`, crates/member/src/replica/certifier.rs) and a `Certified`.
- `Route::rank_if_well` picks that member by lot, and not by whether there is a link to it.
- Each follower sends both an `Ack` and a `Signed`, and acknowledges the notice of the commit too
  (crates/raft/src/follower.rs). The certificate follows that notice as `Heads` (crates/member/src/lead/heads.rs).
- Each member flushes the batch, updates its index at once, and flushes the commit (`Storage::note_commit`,
  crates/member/src/storage.rs). The end of every job is a turn.
"""

import random, tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from surgekit import *

NODES, WRITES, RATE, TOGETHER = 200, 3000, 100, 50 if CONTROL else 1
MOST = {"messages": 24, "turns": 40}
COUNTS = {
    "messages": "peer_sent_messages_total",
    "socket writes": "peer_socket_writes_total",
    "bytes sent": "peer_sent_bytes_total",
    "flushes": "flush_seconds_count",
    "index jobs": "index_seconds_count",
    "reads": "read_seconds_count",
    "signature jobs": "cpu_seconds_count",
    "turns": "turn_seconds_count",
    "batches": "batches_total",
    "new links": "links",
}


def count(nodes):
    """The sums of all nodes' metrics, and of their processor time and context switches."""

    def one(node):
        lines = get(f"http://{node['admin']['listen']}/metrics")[1].split("\n")
        metrics = {line.split()[0][8:]: float(line.split()[1]) for line in lines if line.startswith("keelway_")}
        return Counter({name: metrics[metric] for name, metric in COUNTS.items()})

    def usage():
        ticks = sum(int(n) for node in nodes for n in Path(f"/proc/{node['pid']}/stat").read_text().split()[13:15])
        return 1000 * ticks / os.sysconf("SC_CLK_TCK")

    before = usage()
    with ThreadPoolExecutor(16) as pool:
        total = sum(pool.map(one, nodes), Counter())
    total["new links"] /= 2
    return total, before, usage(), now()


def spent(first, last):
    """Leaves out the processor time of the reading itself. Also returns the seconds between the two."""
    return {**{name: last[0][name] - first[0][name] for name in COUNTS}, "processor ms": last[1] - first[2]}, last[
        3
    ] - first[3]


async def scene(net, nodes):
    sdk, key = python_sdk(), python_sdk().Key.generate()
    clients = [await sdk.connect_async([node["url"]], net.id, key=key, stay=True) for node in nodes]
    spaces = await asyncio.gather(*(clients[0].create(f"quiet {number}") for number in range(WRITES)))
    await asyncio.sleep(30)
    idle_began = count(nodes)
    await asyncio.sleep(40)
    began, writes = count(nodes), []
    for number in range(0, WRITES, TOGETHER):
        await asyncio.sleep(max(0, began[3] + number / RATE - now()))
        client = random.choice(clients)
        writes += [asyncio.ensure_future(client.write(spaces[number], os.urandom(64))) for _ in range(TOGETHER)]
    await asyncio.gather(*writes)
    await asyncio.sleep(max(6, began[3] + 40 - now()))
    ended = count(nodes)
    return spent(idle_began, began), spent(began, ended)


net = Network(0)
signal.signal(signal.SIGTERM, lambda *_: sys.exit("ran out of time"))
try:
    net.ok("dev", "--nodes", NODES, "--detach", limit=180)
    net.id = net.ok("status")[0]["network"]
    nodes = []
    for config in sorted(net.home.glob("home/dev/*/node.toml")):
        node = tomllib.loads(config.read_text())
        pid = int(config.with_name("node.pid").read_text().split()[0])
        nodes.append({**node, "pid": pid, "url": f"http://{node['clients']['listen']}"})
    len(nodes) == NODES or give_up(f"found {len(nodes)} nodes")
    (idle, idle_s), (busy, busy_s) = asyncio.run(scene(net, nodes))
finally:
    net.text("dev", "stop")
    net.__exit__()

each = {name: (busy[name] - idle[name] * busy_s / idle_s) / WRITES for name in busy}
print(f"{'':16}{'each write':>12}{'idle node, each second':>25}")
for name in each:
    print(f"{name:16}{each[name]:12.2f}{idle[name] / idle_s / NODES:25.2f}")
said = ", ".join(
    f"{each[name]:.1f} {name}" for name in ("messages", "flushes", "index jobs", "reads", "turns", "new links")
)
finish(any(each[name] > most for name, most in MOST.items()), f"a write took {said}")
