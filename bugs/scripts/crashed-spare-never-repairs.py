"""A member is down for a while, and the only spare starts to copy its committees. The spare crashes, the member returns, and the moves are
called off. The spare is started again, and all four nodes are healthy. Then another member dies for good. Is it replaced by the spare?
--control starts the spare again at once, before the moves are called off."""

import asyncio
import time

import keelway
from recordkit import CONTROL, Net, main, until


async def fill(net: Net) -> None:
    key = keelway.Key.load(net.folder / "home" / "keys" / "steward.key")
    async with await keelway.connect_async([node.url for node in net.nodes], net.id, key=key) as client:
        for ns in await asyncio.gather(*(client.create(f"room{i}") for i in range(200))):
            await asyncio.gather(*(client.write(ns, b"x" * 100_000) for _ in range(20)))


def scene(net: Net) -> tuple[bool, str]:
    away, dying, _, spare = net.found(4, repair='balance = false\nreview_every = "1s"\ndead_after = "4s"')

    def led() -> list[dict]:
        return [seat for node in net.nodes for seat in node.status().get("replicas", ()) if seat["leads"]]

    def is_settled() -> bool:
        return len(seats := led()) == count and not any(seat["learners"] or seat["outgoing"] for seat in seats)

    def empty() -> int:
        return sum(seat["applied"] == 0 for seat in spare.status().get("replicas", ()))

    count = len({seat["committee"] for node in net.nodes for seat in node.status()["replicas"]})
    (
        net.run("node", "drain", spare.name, "--key", "op3", "--wait"),
        net.run("node", "drain", spare.name, "--key", "op3", "--undo"),
    )
    asyncio.run(fill(net))

    away.stop()
    until("the spare copies four committees", lambda: empty() >= 4)
    time.sleep(0.3)
    spare.stop(), away.start()
    if CONTROL:
        spare.start()
    until("the moves have ended", is_settled, 60)
    if not CONTROL:
        time.sleep(3), spare.start()
    time.sleep(10)
    health, left = net.command("status"), empty()
    print(health.stdout, f"`status` exits {health.returncode}, and the spare holds {left} empty replicas", flush=True)

    dying.stop()
    began = time.monotonic()
    while time.monotonic() < began + 60 and not (
        is_settled() and all(dying.key not in seat["members"] for seat in led())
    ):
        time.sleep(0.2)
    took, seats = time.monotonic() - began, led()
    if len(seats) != count:
        raise RuntimeError("a committee has no leader")
    short = sum(dying.key in seat["members"] for seat in seats)
    return (
        short > 0,
        f"with dead_after at 4 s, {short} of {count} committees have a dead member after {took:.0f} s. The spare held {left} empty replicas before that death",
    )


main(scene)
