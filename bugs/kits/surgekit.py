"""Additions to hostkit.py for steady load: writes that are sent on time whatever became of the earlier ones."""

import asyncio

from hostkit import *

now = time.monotonic


def give_up(why):
    print("setup failed:", why, flush=True)
    sys.exit(2)


def place(net, name, nodes):
    """Creates a namespace, and moves it to a committee of these nodes."""
    ns = net.create(name)
    configs = ",".join(str(node.config) for node in net.nodes)
    flags = ("--to", ",".join(node.name for node in nodes), "--config", configs, "--timeout", "30s")
    wait(lambda: net.text("ns", "move", name, *flags)[0] == 0, 60) or give_up(f"{name} did not move")
    return ns


class Stream:
    """Writes to `namespaces` in turn. `results` has (when it was due, its wait, its failure or None) for each."""

    def __init__(self, namespaces, rate, size=100):
        self.namespaces, self.rate, self.data, self.results = namespaces, rate, b"x" * size, []

    async def run(self, client, seconds):
        began, pending = now(), set()

        async def follow(write, due):
            try:
                await write
                self.results.append((due - began, now() - due, None))
            except python_sdk().WriteError as error:
                self.results.append((due - began, now() - due, f"{type(error).__name__}: {error.reason}"))

        for number in range(int(seconds * self.rate)):
            due = began + number / self.rate
            if due > now() or number % 50 == 0:
                await asyncio.sleep(max(0, due - now()))
            write = client.write(self.namespaces[number % len(self.namespaces)], self.data)
            pending.add(task := asyncio.create_task(follow(write, due)))
            task.add_done_callback(pending.discard)
        await asyncio.gather(*pending)

    def waits(self, since=0, until=1e9):
        return sorted(wait for due, wait, _ in self.results if since <= due < until)

    def quantile(self, share, since=0, until=1e9):
        waits = self.waits(since, until)
        return waits[min(len(waits) - 1, int(share * len(waits)))]

    def failures(self):
        return [failure for *_, failure in self.results if failure]

    def summary(self, since=0, until=1e9):
        median, p99, most = (1000 * self.quantile(share, since, until) for share in (0.5, 0.99, 1))
        failures = self.failures()
        failed = f"{len(failures)} of {len(self.results)} failed" + (f" ({failures[0]})" if failures else "")
        return f"median {median:.0f} ms, p99 {p99:.0f} ms, longest {most:.0f} ms, {failed}"


def drive(net, seconds, *clients):
    """Each client is a list of nodes, followed by the streams that share it."""

    async def one(nodes, *streams):
        client = await python_sdk().connect_async([node.url for node in nodes], net.id, key=own_key(net))
        await asyncio.gather(*(stream.run(client, seconds) for stream in streams))
        client.close()

    async def every():
        await asyncio.gather(*(one(*client) for client in clients))

    asyncio.run(every())


def fill(net, name, count, size):
    code, _, why = net.text("write", name, "--lines", "--timeout", "60s", stdin=("x" * size + "\n") * count, limit=300)
    code and give_up(f"{name} was not filled: {why}")


def bids_beside(net, bulk, direction):
    """Limits one direction between a node and its clients to 20 Mbit/s, and bids 20 times a second while `bulk(client)` runs.
    With --control the bids have a client of their own, on the same link. It finishes the script."""
    lot, node = net.create("lot"), net.nodes[1]
    bids, lags = Stream([lot], 20), []
    sh("ip link set lo gso_max_size 1500 && tc qdisc add dev lo root handle 1: htb")
    sh("tc class add dev lo parent 1: classid 1:1 htb rate 20mbit quantum 1514")
    sh("tc qdisc add dev lo parent 1:1 pfifo limit 100")
    end = {"down": "-s", "up": "-d"}[direction]
    sh(f"iptables -t mangle -A OUTPUT -p tcp {end} {node.client_ip} -j CLASSIFY --set-class 1:1")

    async def watch(client):
        async for entry in await client.read(lot, "next", follow=True):
            lags.append(time.time() - entry.time)

    async def scene():
        bidder, other = [await python_sdk().connect_async([node.url], net.id, key=own_key(net)) for _ in range(2)]
        tasks = [asyncio.create_task(work) for work in (watch(bidder), bulk(other if CONTROL else bidder))]
        await bids.run(bidder, 15)
        any(task.done() for task in tasks) and give_up(f"the bulk or the follow ended early: {tasks}")
        for task in tasks:
            task.cancel()
        await asyncio.gather(bidder.aclose(), other.aclose())

    asyncio.run(scene())
    lag = sorted(lags)[len(lags) // 2]
    finish(bids.quantile(0.5) > 0.75, f"bids: {bids.summary()}; live entries came a median of {1000 * lag:.0f} ms late")
