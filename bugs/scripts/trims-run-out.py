"""A work queue is trimmed again and again, 2,228,224 times in all (the policy's limit and a sixteenth). It then gets data.
Can its owner still trim that? No quota is to stop a trim that drops data. --control stops at 100,000 trims."""

import asyncio, multiprocessing
from shelfkit import *

TRIMS = 100_000 if CONTROL else 2_232_000


async def fill(net, count):
    client = await keelway.connect_async([node.url for node in net.nodes], net.id, key=own_key(net), timeout=10)
    for _ in range(count // 1000):
        await client.write("queue", "job")
        done = await asyncio.gather(*(client.trim("queue", 1 << 40) for _ in range(1000)), return_exceptions=True)
        if any(getattr(one, "reason", "") == "over_quota" for one in done):
            return


def worker(net, count):
    asyncio.run(fill(net, count))
    os._exit(0)


with Net(1) as net:
    ns, start = net.create("queue"), now()
    fills = [
        multiprocessing.get_context("fork").Process(target=worker, args=(net, TRIMS // 4), daemon=True)
        for _ in range(4)
    ]
    for one in fills:
        one.start()
    if not wait(lambda: not any(one.is_alive() for one in fills), 150) or any(one.exitcode for one in fills):
        give_up("the past was not written in time")
    seq = net.ok("write", "queue", stdin="x" * 1_000_000)[0]["seq"]
    print(f"{seq} entries in {now() - start:.0f} s; the last is 1 MB of data", flush=True)
    trim = net.run("ns", "trim", "queue", "--below", seq + 1, "--timeout", "5s")[1][-1]
    finish(trim["outcome"] != "saved", f"a trim that drops data is {trim['outcome']} ({trim['reason']})")
