"""A member that was away catches up, and once faults end every write gets its verdict (docs/guarantees.md). One namespace must
not stop its neighbours, and a policy may hold 2,097,152 items (docs/limits.md).

An app has set its namespace's `max_age` 80,000 times. While one of three nodes is down, it writes and trims. The leader restarts,
so the absent node will have to copy. That node returns, and has 40 s to catch up with all three running. Then another node dies,
and a write to an unrelated namespace must be saved. With --control the app sets `max_payload` as often.

Cause: before a member passes a gap, it asks its source for the leave. `leave::keep` (crates/recover/src/leave.rs) keeps every entry
that ever set a retention, owners or recovery keys, and `grounds::leave` (crates/member/src/upkeep/grounds.rs) bounds an answer only
between namespaces. The answer outgrows a message, the link is closed, and the catch-up begins again, for ever.
"""

import asyncio

import keelway
from fieldnet import *

FIELD = "max_payload" if "--control" in sys.argv else "max_age"


async def set_often(urls, network, owner, ns):
    async with await keelway.connect_async(urls, network, key=owner) as client:
        for _ in range(160):
            await asyncio.gather(*(client.set(ns, **{FIELD: 100_000 + n}) for n in range(500)))


with Network(3) as net:
    owner, urls = keelway.Key.generate(), [node.url for node in net.nodes]
    client = keelway.connect(urls, net.id, key=owner, timeout=15)
    lot, queue = client.create("lot", key=(seller := keelway.Key.generate())), client.create("queue")
    asyncio.run(set_often(urls, net.id, owner, queue))
    leader = net.leader(lot)
    absent, third = (node for node in net.nodes if node is not leader)
    absent.stop(signal.SIGKILL)
    client.trim(queue, [client.write(queue, b"order") for _ in range(10)][-1].seq)
    time.sleep(5)
    third.stop(), third.start(), leader.stop(), leader.start()
    client.write(lot, b"first bid", key=seller)
    said = len(absent.log())
    absent.start()
    is_level = wait(lambda: "caught up with" in absent.log()[said:], 40)
    tries, links = (absent.log()[said:].count(words) for words in ("catching up with", "link lost"))
    (third if net.leader(lot) is leader else leader).stop(signal.SIGKILL)
    try:
        client.write(lot, b"second bid", key=seller)
        failure = None
    except keelway.WriteError as error:
        failure = error
    client.close()
finish(
    not is_level or bool(failure),
    f"the returning node {'caught up' if is_level else 'did not catch up'} in {tries} tries, and lost {links} links; "
    f"with two of three nodes up, a bid was {failure or 'saved'}",
)
