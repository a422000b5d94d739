"""Callers of the proxy that only wait for their sink must not make a good order a dead letter.

Promise: an entry is given up once three workers have died with it, and "a worker that leaves, or waits for its sink, does
not count" (docs/groups.md).

Five callers work through the proxy with a lease of 2 s and dead letters. Each books its turn under a lock, and then says
`done`, or joins again if its worker is gone. The lock is held for 25 s, as by a migration, and one order is saved meanwhile.
No caller dies or rejects anything. There must be no dead letter. With --control the lock is held for 1 s.

Cause: `keep` in crates/keelway/src/commands/proxy/workers.rs writes a death for each caller that is silent for its lease
with a turn in hand. The caller's next call shows that it lives, but clears nothing, as a direct worker's next claim does.
"""

import contextlib
import http.client
import threading

from connectorskit import *

with Network() as net:
    net.create("dead")
    lots(net, "lot")
    door = json.loads(start(net, "proxy", "--json", stdout=subprocess.PIPE).stdout.readline())
    table, booked = threading.Lock(), []

    def post(path: str, **body) -> dict | None:
        connection = http.client.HTTPConnection(door["url"].removeprefix("http://"))
        connection.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {door['token']}"})
        answer = connection.getresponse()
        return json.load(answer) if answer.status == 200 else None

    def work() -> None:
        with contextlib.suppress(OSError):
            while joined := post(
                "/v1/workers", group="books", app="house", follow=True, lease_ms=2000, dead_letter="dead"
            ):
                progress = {}
                while turn := post("/v1/workers/" + joined["worker"], **progress):
                    for entry in turn.get("entries", []):
                        with table:
                            booked.append(entry.get("data"))
                    progress = {"done": turn["turn"]} if "turn" in turn else {}

    for _ in range(5):
        background(work)
    net.ok("write", "lot", "order 1")
    wait(lambda: "order 1" in booked, 30) or setup_failed("nothing was booked")
    time.sleep(3)
    with table:
        net.ok("write", "lot", "order 2")
        time.sleep(1 if CONTROL else 25)
    time.sleep(5)
    letters = [json.loads(line["data"]) for line in net.ok("read", "dead") if line["kind"] == "data"]
    given_up = [f"{letter['data']}: {letter['error']}" for letter in letters]
    finish(bool(letters), f"order 2 reached the sink {booked.count('order 2')} times; dead letters {given_up}")
