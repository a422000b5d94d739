"""Readers that arrive at a gateway must not take a deputy's cover from those that are there.

The promise: with a deputy, a stalled follower costs its site about one round trip (CHANGELOG.md, and "Deputies" in
crates/core/README.md).

The steps: a lot on three members takes 3,000 writes a second. A reader follows it through a gateway at a follower's site, and other
readers open a follow there 50 times a second. That follower is stopped for 400 ms, five times, each once the gateway is back with
it. It passes if the middle stall delays the first reader by under 150 ms. With --control no other reader arrives.

The cause: `on_cover` in crates/gateway/src/deputies/covers.rs drops covered pages while any follow of the namespace is ungranted,
and a follow that goes to the stalled member cannot be granted.
"""

import fieldnet
from closingkit import *

keelway = python_sdk()
LOAD = """
async def main():
    client, began, open_ = await keelway.connect_async(urls, network, key=key, stay=True), time.monotonic(), set()
    for number in range(10**9):
        await asyncio.sleep(max(0, began + number / 3000 - time.monotonic()))
        while len(open_) > 2000:
            await asyncio.sleep(0.005)
        open_.add(write := asyncio.ensure_future(client.write(%r, "bid")))
        write.add_done_callback(open_.discard)
asyncio.run(main())
"""
ARRIVALS = """
async def visit(client):
    with await client.read(%r, "next", follow=True) as reader:
        async for _ in reader:
            break
async def main():
    clients, visits = [await keelway.connect_async(urls, network, key=key, stay=True) for _ in range(40)], set()
    for number in range(10**9):
        visits.add(task := asyncio.create_task(visit(clients[number %% 40])))
        task.add_done_callback(visits.discard)
        await asyncio.sleep(0.02)
asyncio.run(main())
"""


class Sited(Node):
    """Nodes N and N + 3 share a site."""

    def init(self):
        self.folder.mkdir()
        flags = {
            "name": self.name,
            "site": f"s{int(self.name[1:]) % 3}",
            "operator": f"op-{self.name}",
            "notes": self.notes,
        }
        flags |= {f"{kind}-listen": f"127.0.0.1:{port}" for kind, port in self.ports().items()}
        flags["clients-advertise"] = self.url
        self.net.ok(
            "node", "init", *(part for name, value in flags.items() for part in (f"--{name}", value)), cwd=self.folder
        )

    def ports(self):
        return {"peers": self.peer, "clients": self.client, "admin": self.admin}


fieldnet.Node = Sited

with Network(6, THREE[1], repair(balance=False)) as net:
    lot = net.create("lot", "--public")
    move_namespace(net, "lot", net.nodes[:3])
    leader = net.leader(lot)
    follower, gateway = next(pair for pair in zip(net.nodes[:3], net.nodes[3:]) if pair[0] is not leader)
    python_program(net, [leader.url], LOAD % lot)
    CONTROL or python_program(net, [gateway.url], ARRIVALS % lot)
    lags, worst = [], []
    with keelway.connect([gateway.url], net.id, key=own_key(net), stay=True) as client:
        reader = client.read(lot, "next", follow=True)

        def watch():
            for entry in reader:
                lags.append((time.time(), time.time() - entry.time))

        background(watch)
        for _ in range(5):
            time.sleep(7)
            began = time.time()
            follower.child.send_signal(signal.SIGSTOP)
            time.sleep(0.4)
            follower.child.send_signal(signal.SIGCONT)
            time.sleep(1)
            worst.append(round(1000 * max((lag for at, lag in lags if at >= began), default=1.4)))
        reader.close()
    metrics = get(f"http://127.0.0.1:{gateway.admin}/metrics")[1].split("\n")
    covered = next((line.split()[1] for line in metrics if line.startswith("keelway_pages_covered")), "no")
finish(sorted(worst)[2] >= 150, f"the stalls delay the reader by {worst} ms, and the deputy covered {covered} pages")
