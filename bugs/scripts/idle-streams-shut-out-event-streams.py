"""Some dozens of idle streams shut a node's `/v1/events` to everybody else at their address, for as long as they stay.

Promises: `GET /v1/events` streams up to 100 namespaces (docs/http.md), and a stranger can use only "a connection's share
of a node" (docs/security.md). 0.6.0 serves this load. Behind a reverse proxy or a NAT, all callers have one address.

Steps: 60 connections with no key each ask for one public lot and 99 IDs that do not exist, and a few more ask for shorter
lists. Those IDs end at once with a `problem`, so the node holds nothing for them. A page then asks for two lots, and tries
again every 3 s for 20 s, as a browser does. It must get an entry. With --control there are 40 such connections.

Cause: `get` (crates/node/src/http/events.rs) takes one `Stand` for the whole list, and keeps it for namespaces that have ended.
`Stand::take` (crates/node/src/standing.rs) shares the room only among addresses, so within one the first comers keep it all.
"""

import http.client

from decreekit import *


def stream(node, names):
    link = http.client.HTTPConnection("127.0.0.1", node.client, timeout=10)
    link.request("GET", f"/v1/events?ns={','.join(names)}")
    answer = link.getresponse()
    return link, answer, next((json.loads(line[6:]) for line in answer if line.startswith(b"data: ")), {})


def mib(node):
    return int(Path(f"/proc/{node.child.pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10


with Network() as net:
    node, lots = net.nodes[0], [net.create(name, "--public") for name in ("a", "b")]
    "seq" in stream(node, lots)[2] or setup_failed("the first stream gives no entry")
    before, sizes = mib(node), [99] * (40 if CONTROL else 60) + [64, 32, 16, 8, 4, 2, 1, 1]
    idle = [stream(node, [lots[0], *(os.urandom(32).hex() for _ in range(size))]) for size in sizes]
    time.sleep(2)
    idle += [stream(node, [lots[0], os.urandom(32).hex()]) for _ in range(3)]
    for _ in range(7):
        first = stream(node, lots)[2]
        if "seq" in first:
            break
        time.sleep(3)
    finish(
        "seq" not in first,
        f"beside {len(idle)} calls that grew the node by {mib(node) - before} MiB, a stream of two lots gets "
        f"{first.get('code', 'its entries')}",
    )
