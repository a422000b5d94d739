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
