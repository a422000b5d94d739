"""A worker that keeps its own places through the proxy must be able to take up its claim again.

Promise: a group shares all of an app, and the others take over a silent worker's shares (docs/groups.md). A ticket
allows 100,000 namespaces by default.

An app has 66,000 lots. A lone worker with `own_places` reads them all and keeps the cursors that it is given. It leaves,
joins again, and answers its claim with those cursors. With --control the app has 6,000 lots.

Cause: `next_turn` (crates/keelway/src/commands/proxy/workers.rs) takes a claim's `places` in one body, which holds 8 MiB,
or about 61,000 cursors. There is no way to give them in parts, and one that is left out is read again from its start.
The answer is that of a write: "refused", and "the write is over the limit of 1 MiB".
"""

import http.client

from connectorskit import *

LOTS = 6_000 if CONTROL else 66_000

with Network() as net:
    names = "\n".join(f"lot-{at}" for at in range(LOTS))
    net.ok("ns", "create", "-", "--app", "house", "--timeout", "60s", stdin=names, limit=300)
    door, places = json.loads(start(net, "proxy", "--json", stdout=subprocess.PIPE).stdout.readline()), {}

    def call(method: str, path: str, body: dict | None = None) -> tuple[int, dict]:
        link = http.client.HTTPConnection(door["url"].removeprefix("http://"), timeout=200)
        text = body is not None and json.dumps(body, separators=(",", ":"))
        link.request(method, path, text or None, {"Authorization": f"Bearer {door['token']}"})
        answer = link.getresponse()
        return answer.status, json.loads(answer.read() or "{}")

    def work() -> tuple[int, dict]:
        joined = call("POST", "/v1/workers", {"group": "books", "app": "house", "own_places": True})[1]
        path, progress = f"/v1/workers/{joined['worker']}", {}
        while (answer := call("POST", path, progress))[0] == 200 and (turn := answer[1])["kind"] != "ended":
            places.update((cursor[:64], cursor) for cursor in turn["cursors"])
            progress = {"done": turn["turn"]} | ({"places": [*places.values()]} if turn["kind"] == "claimed" else {})
        call("DELETE", path)
        return answer

    work()[0] == 200 and len(places) >= LOTS or setup_failed("the first run did not read every lot")
    status, turn = work()
finish(
    status != 200, f"with {len(places)} places, the second run got {status}: {turn.get('message') or turn.get('kind')}"
)
