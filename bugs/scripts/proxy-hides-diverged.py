"""A caller of the proxy cannot learn that a recovery has lost entries that it read, or where to go on.

Each read from its cursor gets status 200 and then breaks off with no byte, as if the connection had failed.
With --control the recovery loses nothing.
"""

import http.client

from restorekit import *

with Network(3) as net:
    net.create("orders")
    backups = [back_up(net, node) for node in net.nodes]
    CONTROL or save(net, "lost", 3)
    net.ok("pipe", "orders", "--cursor", "place", "--exec", "cat")
    cursor = (net.home / "place").read_text().strip()
    recover_from(net, backups, "orders")
    save(net, "new", 5)

    proxy = json.loads(net.spawn("proxy", "--json", stdout=subprocess.PIPE).stdout.readline())
    try:
        status, body = get(
            f"{proxy['url']}/v1/ns/orders/entries?cursor={cursor}", Authorization=f"Bearer {proxy['token']}"
        )
    except http.client.IncompleteRead as broken:
        status, body = 200, broken.partial.decode()
    finish(
        ("new 4" if CONTROL else "go on from") not in body, f"a read from the cursor gets {status} and {body[:300]!r}"
    )
