"""While some lots' committee has no majority, a Python reader of many lots gives nothing from the healthy ones, for one
time-out per 256 lots in its list. --control leaves the stalled lots out of the list."""

import keelway
from recordkit import *

LOTS, TIMEOUT = 2000, 5


def scene(net):
    nodes = net.found(6, 3)
    made = net.command("ns", "create", "-", "--json", stdin="".join(f"lot {n}\n" for n in range(LOTS)))
    lots = [json.loads(line)["ns"] for line in made.stdout.splitlines()]
    seat = net.seat(lots[0])[1]
    dead = [node for node in nodes if node.key in seat["members"]][:2]
    members = {lot: set(call(nodes[0].port, f"/v1/ns/{lot}")[1]["members"]) for lot in lots}
    healthy = [lot for lot in lots if not {node.name for node in dead} <= members[lot]]
    for node in dead:
        node.stop()
    time.sleep(4)
    urls, errors = [node.url for node in nodes if node not in dead], []
    client = keelway.connect(urls, net.id, key=keelway.Key.load(net.folder / "home/keys/steward.key"), timeout=TIMEOUT)
    began = time.monotonic()
    next(client.read(healthy if CONTROL else lots, follow=True, on_error=errors.append))
    took = time.monotonic() - began
    return (
        took > 2 * TIMEOUT,
        f"{len(healthy)} of {LOTS} lots are healthy, the time-out is {TIMEOUT} s, and the first entry came after {took:.1f} s",
    )


main(scene)
