"""A node sits on a busy committee and on a quiet one. The busy one loses its majority, and the quiet one keeps all its members.
How long does a read of the quiet namespace's 10 MB take, through a gateway at that node's site?
--control kills one member of the busy committee in place of two."""

import asyncio
import time

import keelway
from recordkit import CONTROL, Net, Node, call, main, until


async def fill(net: Net, gateway: Node, loads: list[tuple[str, int]]) -> None:
    key = keelway.Key.load(net.folder / "home" / "keys" / "steward.key")
    async with await keelway.connect_async([gateway.url], net.id, key=key) as client:
        for ns, thousands in loads:
            for _ in range(thousands):
                await asyncio.gather(*(client.write(ns, b"x" * 10_000) for _ in range(1000)))


def scene(net: Net) -> tuple[bool, str]:
    both, b, c, d, e, gateway = net.found(6, sites=["a", "b", "c", "d", "e", "a"])
    busy = net.run("ns", "create", "busy", "--own-committee")["ns"]
    quiet = net.run("ns", "create", "quiet", "--own-committee", "--public")["ns"]
    for ns in busy, quiet:
        until("it has its own committee", lambda: (seat := net.seat(ns)) and seat[1]["committee"].endswith("/256"))
    net.place(net.id, [d, e, both]), net.place(busy, [both, b, c]), net.place(quiet, [d, both, e])
    asyncio.run(fill(net, gateway, [(quiet, 1), (busy, 20)]))
    for node in [b] if CONTROL else [b, c]:
        node.stop()
    time.sleep(3)

    began = time.monotonic()
    last = net.run("write", quiet, "still open")["seq"]
    wrote, began, at, errors = time.monotonic() - began, time.monotonic(), 1, 0
    while at <= last and time.monotonic() < began + 90:
        code, answer = call(gateway.port, f"/v1/ns/{quiet}/entries?from={at}", patience=40)
        at, errors = answer.get("next", at), errors + (code != 200)
        print(f"{time.monotonic() - began:.1f} s: {code} {answer.get('code', '')}, next {at}", flush=True)
    took = time.monotonic() - began
    return (
        took > 5,
        f"in a committee with all its members, a write took {wrote:.1f} s, and a read of {at - 1} entries {took:.1f} s with {errors} errors",
    )


main(scene)
