"""Only a grant that is signed since a withdrawal gives the role back, and an earlier one is `not_yet: withdrawn` (docs/rights.md).
A call takes its write at once (docs/clients.md).

A chat's members have left once before. For each of ten, one client calls `grant` and then `withdraw`, and awaits both. For one
more key, `grant` is called while the client's node is paused, and another client's withdrawal is saved meanwhile. No grant that
was called before a withdrawal may give the role back after it.
With --control the ten have never left, and no node is paused.

Cause: `give_back` (crates/client/src/withdrawals.rs, and `giveBack` in TypeScript) answers `withdrawn` by signing the grant again
with the present head, up to four times. That head also covers withdrawals that were called, and saved, after the grant's call.
"""

import asyncio

import keelway
from fieldnet import *

CONTROL = "--control" in sys.argv


async def scene(net):
    owner = keelway.Key.generate()
    other = await keelway.connect_async([node.url for node in net.nodes], net.id, key=owner)
    ns = await other.create("chat")
    leader = net.leader(ns)
    gateway = next(node for node in net.nodes if node is not leader)
    await other.aclose()
    client, other = [await keelway.connect_async(n.url, net.id, key=owner, stay=True) for n in (gateway, leader)]

    async def writes(key):
        try:
            return bool(await other.write(ns, b"hello", key=key))
        except keelway.NotYet:
            return False

    kept = 0
    for _ in range(10):
        key = keelway.Key.generate()
        if not CONTROL:
            await client.grant(ns, key.public), await client.withdraw(ns, key.public)
        grant, withdrawal = client.grant(ns, key.public), client.withdraw(ns, key.public)
        await withdrawal, await asyncio.gather(grant, return_exceptions=True)
        kept += await writes(key)

    key = keelway.Key.generate()
    if not CONTROL:
        gateway.child.send_signal(signal.SIGSTOP)
    grant = client.grant(ns, key.public)
    await asyncio.sleep(0.3)
    await other.withdraw(ns, key.public)
    gateway.child.send_signal(signal.SIGCONT)
    await asyncio.gather(grant, return_exceptions=True)
    delayed = await writes(key)
    await client.aclose(), await other.aclose()
    return kept, delayed


with Network(3) as net:
    kept, delayed = asyncio.run(scene(net))
finish(
    bool(kept or delayed),
    f"{kept} of 10 keys write though their withdrawal was the last call; the delayed grant's key writes: {delayed}",
)
