"""A client must be moved only to a hub of its own node's operator, or of an operator of its own committee's members.

The promise: a hub is "one of your URLs, or a node of your node's or a member's operator. It sees all that the client sends"
(docs/clients.md).

The steps: 36 honest nodes of 12 operators share a site, with default settings. Two auctions lie on committees with no operator in
common, and each takes 3,000 writes a second. Clients of each auction write through gateways whose operators hold no seat in either.
Each client has one URL and writes to one auction, and `client.url` says where it is. It passes if no client is ever at a node of any
other operator. With --control only one auction has clients at those gateways.

The cause: `Steering::replies` in crates/core/src/edge/steering.rs keeps one list of hubs for each count, made for whichever busy
committee replied first, with `is_insider` set for that committee's operators. The other committee's writers get the same list.
"""

import asyncio

import fieldnet
from closingkit import *

keelway = python_sdk()
OPERATORS = 12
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


class Neighbour(Node):
    def init(self):
        self.operator = f"op-n{(int(self.name[1:]) - 1) % OPERATORS + 1}"
        self.folder.mkdir()
        flags = {"name": self.name, "site": "here", "operator": self.operator, "notes": self.notes}
        flags |= {f"{kind}-listen": f"127.0.0.1:{port}" for kind, port in self.ports().items()}
        flags["clients-advertise"] = self.url
        self.net.ok(
            "node", "init", *(part for name, value in flags.items() for part in (f"--{name}", value)), cwd=self.folder
        )

    def ports(self):
        return {"peers": self.peer, "clients": self.client, "admin": self.admin}


fieldnet.Node = Neighbour

with Network(36, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    members = {"first": net.nodes[0:3], "second": net.nodes[3:6]}
    lots = {name: net.create(name) for name in members}
    for name, nodes in members.items():
        move_namespace(net, name, nodes)
        python_program(net, [nodes[0].url], LOAD % lots[name])
    time.sleep(3)
    moves, strays = set(), set()

    async def bidder(name, home):
        client = await keelway.connect_async([home.url], net.id, key=own_key(net))
        allowed, end = {home.operator, *(node.operator for node in members[name])}, time.monotonic() + 20
        while time.monotonic() < end:
            await client.write(lots[name], "a secret bid")
            at = next((node for node in net.nodes if node.url == (client.url or "").partition("#")[0]), home)
            at is home or moves.add(client)
            if at.operator not in allowed:
                strays.add(
                    f"a client of the {name} auction ({sorted(allowed)}) went from {home.name} to {at.name} of {at.operator}"
                )
            await asyncio.sleep(0.05)
        await client.aclose()

    async def scene():
        names = ["second"] * 2 if CONTROL else list(members)
        await asyncio.gather(*(bidder(name, home) for home in net.nodes[6:12] for name in names for _ in range(3)))

    asyncio.run(scene())
    print(*sorted(strays), sep="\n")
    shown = {name: set(net.ok("ns", "show", name)[0]["members"]) for name in members}
    shown == {name: {node.name for node in nodes} for name, nodes in members.items()} or setup_failed(
        "a committee moved"
    )
moves or strays or print("no client was moved")
finish(
    bool(strays),
    f"{len(moves)} of 36 clients moved" + (f", and {min(strays)}" if strays else ", each to an operator that it may"),
)
