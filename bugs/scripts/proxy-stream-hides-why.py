"""A proxy's stream that cannot start must say why: a read from a trimmed number fails, and names the floor.

A caller streams from entry 5 of a namespace that is trimmed below 137, and then from a cursor of another history.
Neither can give an entry, so each must get an error, and the first must name 137.
With --control it asks for a page in place of a stream.
"""

import http.client

from restorekit import *

TOKEN = "a token for this script"
with Network() as net:
    ns = net.create("orders")
    save(net, "bid", 200)
    net.ok("ns", "trim", "orders", "--below", 137)
    proxy = net.spawn("proxy", "--token", TOKEN, "--json", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    url = json.loads(proxy.stdout.readline())["url"] + "/v1/ns/orders/" + ("page" if CONTROL else "entries")

    def ask(query):
        try:
            return get(f"{url}?{query}", Authorization=f"Bearer {TOKEN}")
        except http.client.IncompleteRead as error:
            return 200, error.partial.decode()

    trimmed, other = ask("from=5&follow=true"), ask(f"cursor={ns}:150:{'1' * 64}")
finish(
    "137" not in trimmed[1] or "error" not in other[1],
    f"a read below the floor gets {trimmed}, and one from another history's cursor gets {other}",
)
