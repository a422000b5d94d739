"""A work queue has been trimmed TRIMS times in its life, and is now quiet. One reader asks for its head every 2.5 s
after its last answer. Are the writes of another namespace on that committee held up?
--control gives the queue as many data entries in place of the trims."""

import asyncio, multiprocessing
from shelfkit import *

TRIMS = int(os.environ.get("TRIMS", 900_000))


async def fill(net, count):
    client = await keelway.connect_async([node.url for node in net.nodes], net.id, key=own_key(net))
    for _ in range(count // 1000):
        await asyncio.gather(
            *(client.write("queue", "job") if CONTROL else client.trim("queue", 1 << 40) for _ in range(1000))
        )


def worker(net, count):
    asyncio.run(fill(net, count))
    os._exit(0)


def peak_mib(node):
    return int(Path(f"/proc/{node.child.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


with Net() as net:
    ns, start = net.create("queue"), now()
    net.create("neighbour")
    fills = [
        multiprocessing.get_context("fork").Process(target=worker, args=(net, TRIMS // 3), daemon=True)
        for _ in range(3)
    ]
    for one in fills:
        one.start()
    if not wait(lambda: not any(one.is_alive() for one in fills), 95) or any(one.exitcode for one in fills):
        give_up("the past was not written in time")
    print(f"{TRIMS} entries in {now() - start:.0f} s", flush=True)
    for node in net.nodes:  # Only so that the peaks of memory start afresh.
        node.stop()
        node.start()
    client, reader, waits, polls = net.client(timeout=40), net.client(timeout=40), [], []
    time.sleep(28)  # A namespace that was written in the last 30 s stays awake for longer.

    def probe(seconds):
        waits, end = [], now() + seconds
        while (start := now()) < end:
            client.write("neighbour", "bid")
            waits.append(now() - start)
            time.sleep(0.02)
        return waits

    def poll():
        while on:
            start = now()
            reader.head("queue")
            polls.append(round(now() - start, 1))
            time.sleep(2.5)

    calm, before, on = probe(5)[5:], [peak_mib(node) for node in net.nodes], True
    background(poll)
    waits, on = probe(30), False
    stalls = [round(took, 1) for took in waits if took > max(0.5, 2 * max(calm))]
    print(
        f"calm: longest wait {max(calm):.2f} s. Polls took {polls} s. Peak memory {before} -> {[peak_mib(node) for node in net.nodes]} MiB"
    )
    finish(
        sum(stalls) > 4, f"in 30 s with one reader of a quiet namespace, the neighbour's writes stalled for {stalls} s"
    )
