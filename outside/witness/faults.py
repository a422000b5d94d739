"""The faults. Each is aimed at a busy committee, held for a while and undone; then the network must recover."""

import asyncio
import re
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

from . import wire
from .commands import NOT_YET, UNKNOWN, demand
from .load import cli
from .load.client import ROOMS, STANDING, Client, Stuck
from .load.http import BRIEFLY, BROKEN
from .network import Network, Node
from .packets import Packets
from .proofs import Charter, Directory, bits, charter_name, prefix_text
from .record import PROGRESS_LIMIT_S, Backlog, Counted, Fault, Outage, Replaced, Rushed, Trouble, Upgraded, now
from .wire import data

TARGETS = ["auction", "auction", "auction", "hall", "hall", "private", "door", "mixed", "ledger"]
FIXED_TARGETS = {"followers": "hall", "stutter": "hall", "clocks": "auction", "fill": "hall", "overfill": "hall"}
COUNTERS = [
    "pages_sent",
    "members_left",
    "requests_resent",
    "gateways_sent_away",
    "writes_held",
    "busy_answers",
    "parcels_carried",
    "hubs_lost",
    "relayed_pages",
    "strands_added",
]
BACKLOG_WRITES, BACKLOG_PAYLOAD_BYTES, BACKLOG_LIFE_MS = 6000, 1000, 200_000
"""Twice the length of queue at which a leader starts to ration keys."""
FLOOD_WRITES, FLOOD_PAYLOAD_BYTES, STARVED_SHARE = 400, 128 << 10, 0.75
"""More than a node takes from one connection."""
RUSH_LAG_S = 0.3
WITHIN_RESERVE_BYTES = 450 << 20
CLOCK_JUMP_S = 2 * 86_400
"""Past the auction's closing time and its retention."""


class Faults:
    def __init__(self, client: Client, network: Network, directory: Directory, hold_s: float) -> None:
        self.client, self.network, self.directory, self.hold_s = client, network, directory, hold_s
        self.random, self.nodes = client.random, network.nodes
        self.by_key = {node.key: node for node in self.nodes}
        self._counted: dict[tuple[str, str], int] = {}

    async def run(self, kinds: Sequence[str], rounds: int, last: Sequence[str] = ()) -> None:
        """Each round has every kind once, in an order that the seed picks."""
        stage = self.client.stage
        targets = ["rush"] if stage.rush else TARGETS + ["reel"] * 3 * stage.batches + ["hall"] * 9 * stage.relays
        await self.await_rush()
        start = now()
        for round_kinds in (*[kinds] * rounds, last):
            for kind in self.random.sample(round_kinds, len(round_kinds)):
                await self.strike(KINDS[kind], FIXED_TARGETS.get(kind) or self.random.choice(targets))
        if stage.rush:
            self.client.record(Rushed(stage.ns("rush").hex(), stage.rush, start, now()))

    async def strike(self, kind: "Kind", name: str) -> None:
        """Aims one fault at the committee of the namespace with this name."""
        start, target = now(), await self.aim(self.client.stage.ns(name))
        what = f"{kind.__name__} at {name} ({', '.join(node.name for node in target.members)})"
        print(f"  {what}", end="", flush=True)
        await kind(self, target)
        self.client.record(Fault(what, start, undone := now()))
        await self.recover()
        await self.await_seats(self.nodes)
        await self.await_rush()
        print(f": held {undone - start:.1f} s, whole again in {now() - undone:.1f} s", flush=True)

    async def await_rush(self) -> None:
        """Waits until the rush has made good what it owed, and has then kept to its timetable for a second."""
        stage, level_since, limit = self.client.stage, now(), now() + PROGRESS_LIMIT_S
        while stage.rush and now() < level_since + 1:
            if sum(stage.owed) > stage.rush * RUSH_LAG_S:
                level_since = now()
            if level_since > limit:
                raise Stuck(f"the rush stays {sum(stage.owed)} writes behind")
            await asyncio.sleep(0.05)

    async def await_seats(self, nodes: Sequence[Node]) -> None:
        """Waits until the hall's readers on these nodes have been pushed an entry that is written now."""
        stage, limit = self.client.stage, now() + PROGRESS_LIMIT_S
        if not stage.seats:
            return
        try:
            async with asyncio.timeout(PROGRESS_LIMIT_S):
                size = await self.client.size(stage.ns("hall"))
        except TimeoutError:
            raise Stuck("no node could give the hall's head") from None
        while behind := [node.name for node in nodes if stage.seats[node.index] <= size]:
            if now() > limit:
                raise Stuck(f"the hall's readers on {behind} did not get past {size}")
            await asyncio.sleep(0.05)

    async def aim(self, ns: bytes) -> "Target":
        try:
            async with asyncio.timeout(PROGRESS_LIMIT_S):
                located = await self.client.insist("locating", lambda socket: socket.locate(ns))
        except TimeoutError:
            raise Stuck(f"no node could locate {ns.hex()[:12]}") from None
        first = next(c for c in self.directory.charters.values() if bits(ns).startswith(c.committee))
        charter = located.chain[-1].charter if located.chain else first
        members = self.random.sample(charter.nodes(), len(charter.members))
        members.sort(key=lambda key: key != located.leader)
        return Target(ns, charter, [self.by_key[key] for key in members])

    async def hold(self) -> None:
        await asyncio.sleep(self.hold_s * self.random.uniform(0.3, 1.5))

    async def admin(self, node: Node, path: str, body: dict[str, Any] | None = None) -> Any:
        method = "GET" if body is None else "POST"
        with suppress(*BROKEN):
            has_token = body and node.binary == self.client.stage.binary
            headers = {"Authorization": f"Bearer {(node.data / 'admin.token').read_text()}"} if has_token else {}
            call = self.client.http.request(method, node.admin + path, json=body, headers=headers, timeout=BRIEFLY)
            async with call as answer:
                return await answer.json(content_type=None) if answer.ok and body is None else None
        return None

    async def recover(self) -> None:
        """Waits until every seat of every committee is filled by a node that counts toward its majority."""
        limit = now() + PROGRESS_LIMIT_S
        while ailment := await self._ailment():
            for node in self.nodes:
                if (code := node.exit_code()) is not None:
                    self.client.record(Trouble("no-crash", f"{node.name} ended by itself with {code}"))
                    raise Stuck(f"{node.name} is down")
            if now() > limit:
                raise Stuck(f"{PROGRESS_LIMIT_S:.0f} s after the fault was undone, {ailment}")
            await asyncio.sleep(0.2)

    async def _ailment(self) -> str | None:
        statuses = await asyncio.gather(*(self.admin(node, "/status") for node in self.nodes))
        for node, status in zip(self.nodes, statuses, strict=True):
            if status:
                self._count(node, await self._counters(node))
        held = {(s["node"], r["committee"], r["generation"]) for s in statuses if s for r in s["replicas"]}
        for node, status in zip(self.nodes, statuses, strict=True):
            if not status or not status["ready"]:
                return f"{node.name} is not ready"
            for replica in status["replicas"]:
                seats = [(key, replica["committee"], replica["generation"]) for key in replica["members"]]
                changing = replica["outgoing"] or replica["learners"] or not held.issuperset(seats)
                if replica["gated"] or replica["catching_up"] or changing:
                    return f"{node.name} has {replica}"
        return None

    async def _counters(self, node: Node) -> dict[str, int]:
        with suppress(*BROKEN):
            async with self.client.http.get(f"{node.admin}/metrics", timeout=BRIEFLY) as answer:
                lines = re.findall(r"^keelway_(\w+)_total (\d+)$", await answer.text(), re.MULTILINE)
                return {name: int(count) for name, count in lines}
        return {}

    def _count(self, node: Node, counters: dict[str, int]) -> None:
        """A restart loses what the node counted since it was last asked."""
        for name in counters.keys() & COUNTERS:
            before, count = self._counted.get((node.key, name), 0), counters[name]
            self._counted[node.key, name] = count
            if rise := count - before if count >= before else count:
                self.client.record(Counted(name, rise))

    def others(self, nodes: Sequence[Node]) -> list[Node]:
        return [node for node in self.nodes if node not in nodes]

    def cut(self, senders: Sequence[Node], receivers: Sequence[Node], both_ways: bool = True) -> None:
        self.network.links.cut([n.index for n in senders], [n.index for n in receivers])
        if both_ways:
            self.cut(receivers, senders, both_ways=False)


class Target:
    def __init__(self, ns: bytes, charter: Charter, members: list[Node]) -> None:
        self.ns, self.charter, self.members = ns, charter, members
        self.leader = members[0]
        self.minority = members[: len(members) // 2]
        self.majority = members[: len(members) // 2 + 1]


Kind = Callable[[Faults, Target], Awaitable[None]]


async def _down(faults: Faults, nodes: Sequence[Node], reboot: bool = False) -> None:
    for node in nodes:
        node.freeze()  # So that they all stop at one moment.
    await asyncio.gather(*(asyncio.to_thread(node.lose_power if reboot else node.stop) for node in nodes))
    await faults.hold()
    for node in faults.random.sample(nodes, len(nodes)):
        node.start()
        await faults.client.pause(0.2)


async def _frozen(faults: Faults, nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.freeze()
    await faults.hold()
    for node in nodes:
        node.thaw()


async def kill(faults: Faults, target: Target) -> None:
    await _down(faults, target.minority)


async def reboot(faults: Faults, target: Target) -> None:
    await _down(faults, faults.random.choice([target.minority, target.majority]), reboot=True)


async def blackout(faults: Faults, _: Target) -> None:
    await _down(faults, faults.nodes, reboot=True)


async def stop_cleanly(faults: Faults, node: Node) -> None:
    if code := await asyncio.to_thread(node.stop, signal.SIGTERM):
        faults.client.record(Trouble("no-crash", f"{node.name} exited with {code} on SIGTERM"))


async def terminate(faults: Faults, target: Target) -> None:
    for node in target.members:
        await stop_cleanly(faults, node)
        node.start()
        await faults.client.pause(0.5)


async def _ask_each_member_for_its_floor(faults: Faults) -> None:
    """A member of 0.2.0 has a floor of its own, and names it only while it leads."""
    client, ns = faults.client, faults.client.stage.ns("retained")
    await asyncio.sleep(faults.hold_s)
    for member in (await faults.aim(ns)).members:
        limit, has_read = now() + PROGRESS_LIMIT_S, False
        while (target := await faults.aim(ns)).leader is not member or not has_read:
            if now() > limit:
                raise Stuck(f"{member.name} of the old build did not come to lead")
            if has_read := target.leader is member:
                await asyncio.gather(*(s.read(ns, 1, 1, client.token(client.owner, ns)) for s in client.sockets))
            else:
                transfer = {"committee": prefix_text(target.charter.committee), "to": member.key}
                await faults.admin(target.leader, "/transfer", transfer)
                await asyncio.sleep(0.2)


async def upgrade(faults: Faults, target: Target) -> None:
    """One operator upgrades too early, which must harm nothing. Then all the others stop and upgrade."""
    async with cli.started(faults.client, "--version") as process:
        version, _ = await process.communicate()
    if has_floors_apart := version.split()[-1].startswith((b"0.1.", b"0.2.")):
        faults.client.stage.upgrading.set()
        await _ask_each_member_for_its_floor(faults)
        target = await faults.aim(target.ns)
    for nodes in ([target.leader], faults.others([target.leader])):
        await asyncio.gather(*(stop_cleanly(faults, node) for node in nodes))
        for node in nodes:
            if has_floors_apart:
                faults.client.record(Upgraded(node.url, now()))
            node.binary = faults.client.stage.binary
            node.start()
        await asyncio.sleep(faults.hold_s)
    await faults.recover()
    await asyncio.sleep(faults.hold_s)
    faults.client.stage.upgrading.clear()


async def _install(faults: Faults, node: Node, neighbour: Path | None) -> None:
    """Once `ok-to-stop` has said yes, every namespace must save a write without the node."""
    client, spared = faults.client, [faults.client.stage.ns(name) for name in STANDING]
    await demand(client, "node", "ok-to-stop", node.name, "--config", node.config, again=(UNKNOWN, NOT_YET))
    await stop_cleanly(faults, node)
    start = now()
    with suppress(TimeoutError):
        async with asyncio.timeout(PROGRESS_LIMIT_S):
            await asyncio.gather(*(client.change(ns, data(client.payload())) for ns in spared))
    client.record(Outage([], [ns.hex() for ns in spared], start, now()))
    node.neighbour = neighbour
    node.start()
    await faults.recover()


async def roll(faults: Faults, target: Target) -> None:
    """Each member in turn stops with leave, and starts as the other of the two builds, if there are two."""
    for node in target.members:
        await _install(faults, node, None if node.neighbour else faults.network.neighbour)


async def promote(faults: Faults, _: Target) -> None:
    """The remaining nodes go to the neighbouring build, and the stewards raise the version if they can."""
    for node in faults.nodes:
        if not node.neighbour:
            await _install(faults, node, faults.network.neighbour)
    before = (await faults.admin(faults.nodes[0], "/status"))["data_version"]
    await demand(faults.client, "network", "upgrade", "--key", "steward", again=(UNKNOWN, NOT_YET))
    await faults.hold()
    after = (await faults.admin(faults.nodes[0], "/status"))["data_version"]
    faults.client.record(Counted("versions raised", after - before))


async def rekey(faults: Faults, target: Target) -> None:
    """The leader replaces its key, which needs committees of five."""
    node = target.leader
    words = ("node", "rotate-key", "--config", node.config, "--key", f"operator{node.index + 1}")
    await demand(faults.client, *words, again=(UNKNOWN, NOT_YET))
    faults.client.record(Replaced(node.key, now()))
    await faults.recover()
    node.key = (await faults.admin(node, "/status"))["node"]
    faults.by_key[node.key] = node


async def freeze(faults: Faults, target: Target) -> None:
    await _frozen(faults, target.minority)


async def cut(faults: Faults, target: Target) -> None:
    """The leader's side loses the rest: wholly, in one direction, or only its fellow members."""
    side, rest = target.minority, faults.others(target.minority)
    fellows = [node for node in target.members if node not in side]
    shapes = [(side, rest, True), (side, rest, False), (rest, side, False), (side, fellows, True)]
    for shape in faults.random.sample(shapes, 2):
        faults.cut(*shape)
        await faults.hold()
        faults.network.links.heal()


async def lossy(faults: Faults, target: Target) -> None:
    """Packets between sites are lost and reordered. Meanwhile the leader's side is cut off, and then killed."""
    links = faults.network.links
    assert isinstance(links, Packets)
    for loss, jitter_s, further in ((0.01, 0, None), (0.03, 0.002, cut), (0.01, 0.02, kill), (0.1, 0, None)):
        links.strain(loss, jitter_s)
        await faults.hold()
        if further:
            await further(faults, await faults.aim(target.ns))
        await faults.hold()
    links.strain()


async def followers(faults: Faults, target: Target) -> None:
    """A follower is killed, one is frozen, and one loses only its leader. Readers elsewhere must go on each time."""
    for way in faults.random.sample(["kill", "freeze", "cut"], 3):
        leader, *rest = (await faults.aim(target.ns)).members
        node = faults.random.choice(rest)
        if way == "cut":
            faults.cut([leader], [node])
        else:
            node.stop() if way == "kill" else node.freeze()
        try:
            await asyncio.gather(faults.hold(), faults.await_seats(faults.others([node])))
        finally:
            faults.network.links.heal()
            node.start() if way == "kill" else node.thaw()
        await faults.recover()


async def hub(faults: Faults, _: Target) -> None:
    """The node that most clients were steered to is killed, frozen, or cut off from all other nodes."""
    for way in faults.random.sample(["kill", "freeze", "cut"], 3):
        limit = now() + PROGRESS_LIMIT_S
        while now() < limit:
            statuses = await asyncio.gather(*(faults.admin(node, "/status") for node in faults.nodes))
            visitors = [(status or {}).get("visitors", 0) for status in statuses]
            if most := max(visitors):
                node = faults.nodes[visitors.index(most)]
                faults.client.record(Counted("visitors of hubs that then failed", most))
                if way == "cut":
                    faults.cut([node], faults.others([node]))
                    await asyncio.sleep(faults.hold_s * 3)
                    faults.network.links.heal()
                else:
                    await (_down if way == "kill" else _frozen)(faults, [node])
                break
            await asyncio.sleep(0.5)
        await faults.recover()


async def restore(faults: Faults, target: Target) -> None:
    """The leader goes back to an old copy of its disk, after saving writes that one member never got.

    The two of them then meet, out of reach of the members that have those writes.
    """
    node, behind, copy = target.leader, target.members[-1], target.leader.folder / "copy"
    node.freeze()
    await asyncio.to_thread(shutil.copytree, node.data, copy)
    node.thaw()
    faults.cut([behind], faults.others([behind]))
    await faults.hold()
    node.stop()
    await asyncio.to_thread(node.put_data, copy)
    if faults.random.random() < 0.5:
        node.forget_notes()
    faults.network.links.heal()
    witnesses = target.members[1 : len(target.majority)]
    faults.cut(witnesses, faults.others(witnesses))
    node.start()
    await asyncio.sleep(faults.hold_s * 1.5)
    faults.network.links.heal()


async def wipe(faults: Faults, target: Target) -> None:
    target.leader.stop()
    await asyncio.to_thread(shutil.rmtree, target.leader.data)
    await faults.hold()
    target.leader.start("--new-disk")


async def lose(faults: Faults, target: Target) -> None:
    """The leader stays dead until its committee has replaced it. Then it returns, with what it had."""
    target.leader.stop()
    limit = now() + PROGRESS_LIMIT_S
    while target.leader in (await faults.aim(target.ns)).members and now() < limit:
        await asyncio.sleep(0.5)
    if now() >= limit:
        faults.client.record(Trouble("progress", f"{target.leader.name} was dead, and was not replaced"))
    target.leader.start()


async def vouch(faults: Faults, target: Target) -> None:
    """Every member loses power and only a majority returns. Once it is vouched for, writes must work."""
    absent = [node for node in target.members if node not in target.majority]
    for node in absent:
        node.stop()
    await _down(faults, target.majority, reboot=True)
    try:
        async with asyncio.timeout(PROGRESS_LIMIT_S):
            for node in target.majority:
                words = ["node", "vouch", "--config", str(node.config)]
                while (await cli.run(faults.client, *words, binary=node.binary))[0] != 0:
                    await asyncio.sleep(0.2)
            await faults.client.change(target.ns, data(faults.client.payload()))
    except TimeoutError:
        faults.client.record(Trouble("progress", "a majority that was vouched for took no write"))
    for node in absent:
        node.start()


async def move(faults: Faults, target: Target) -> None:
    """Moves the namespace to any nodes, and in half the cases kills its leader on the way."""
    to = ",".join(node.name for node in faults.random.sample(faults.nodes, len(target.members)))
    configs = ",".join(str(node.config) for node in target.members)
    words = ["ns", "move", target.ns.hex(), "--to", to, "--config", configs]
    async with cli.started(faults.client, *words, binary=target.leader.binary):
        await faults.client.pause(0.5)
        await (_down(faults, [target.leader]) if faults.random.random() < 0.5 else faults.hold())


async def shuffle(faults: Faults, _: Target) -> None:
    """Moves every room's whole committee at once, and kills a node on the way."""
    for name in ROOMS:
        target = await faults.aim(faults.client.stage.ns(name))
        nodes = [node.key for node in faults.random.sample(faults.nodes, len(target.members))]
        await faults.admin(target.leader, "/move", {"committee": prefix_text(target.charter.committee), "nodes": nodes})
    await _down(faults, [faults.random.choice(faults.nodes)])


async def carve(faults: Faults, _: Target) -> None:
    """Splits a room's committee, and kills its leader at about that moment."""
    target = await faults.aim(faults.client.stage.ns(faults.random.choice(ROOMS)))
    prefix = bits(target.ns)[: len(target.charter.committee) + 1]
    await faults.admin(target.leader, "/carve", {"prefix": prefix_text(prefix)})
    await faults.client.pause(0.02)
    await _down(faults, [target.leader])


async def outage(faults: Faults, target: Target) -> None:
    """Takes a majority away until every namespace that kept its own has saved a write."""
    client, down = faults.client, {node.key for node in target.majority}
    targets = [await faults.aim(client.stage.ns(name)) for name in STANDING]
    lost = [t for t in targets if 2 * len(down & set(t.charter.nodes())) > len(t.members)]
    spared = [t.ns for t in targets if t not in lost and not t.charter.outgoing]
    for node in target.majority:
        node.freeze()
    start = now()
    with suppress(TimeoutError):
        async with asyncio.timeout(PROGRESS_LIMIT_S):
            await asyncio.gather(*(client.change(ns, data(client.payload())) for ns in spared))
    await asyncio.sleep(faults.hold_s)
    client.record(Outage([charter_name(t.charter) for t in lost], [ns.hex() for ns in spared], start, now()))
    for node in target.majority:
        node.thaw()


async def backlog(faults: Faults, target: Target) -> None:
    """A herd, half of it from one key, piles up during an outage. It must drain while the load goes on."""
    client, keys = faults.client, [faults.client.new_key() for _ in range(20)]
    await client.change(target.ns, wire.grant(wire.Role.WRITER, [key.public for key in keys]))
    herd = [
        wire.sign(key, target.ns, client.auto_id(BACKLOG_LIFE_MS), data(bytes(BACKLOG_PAYLOAD_BYTES)))
        for key in faults.random.choices(keys, [len(keys)] + [1] * (len(keys) - 1), k=BACKLOG_WRITES)
    ]
    for node in target.majority:
        node.freeze()
    settling = asyncio.gather(*(client.settle(write, patient=True) for write in herd))
    await asyncio.sleep(faults.hold_s * 1.5)
    for node in target.majority:
        node.thaw()
    client.record(Backlog(target.ns.hex(), [key.public.hex() for key in keys], now()))
    with suppress(TimeoutError):
        await asyncio.wait_for(settling, PROGRESS_LIMIT_S)


async def _expel(faults: Faults, ns: bytes, key: wire.Key, despite: str) -> None:
    try:
        await asyncio.wait_for(faults.client.change(ns, wire.revoke(key.public)), PROGRESS_LIMIT_S)
    except TimeoutError:
        faults.client.record(Trouble("progress", f"a revocation did not pass {despite}"))


async def _starve(nodes: Sequence[Node], period_s: float = 0.1, share: float = STARVED_SHARE) -> None:
    while True:
        try:
            for node in nodes:
                node.freeze()
            await asyncio.sleep(period_s * share)
        finally:
            for node in nodes:
                node.thaw()
        await asyncio.sleep(period_s * (1 - share))


async def stutter(faults: Faults, target: Target) -> None:
    """A follower keeps pausing, as on a crowded host. Then the leader does, and then every member."""
    for nodes in (target.members[-1:], [target.leader], target.members):
        pausing = [asyncio.create_task(_starve([node], faults.random.uniform(0.15, 0.35), 0.3)) for node in nodes]
        await asyncio.sleep(1 + faults.hold_s)
        for task in pausing:
            task.cancel()
        await asyncio.wait(pausing)


async def overload(faults: Faults, target: Target) -> None:
    """One key floods a committee whose members are stopped for most of the time. It must be revoked meanwhile."""
    client, key, socket = faults.client, faults.client.new_key(), faults.client.dial(faults.client.any_url())
    await client.change(target.ns, wire.grant(wire.Role.WRITER, [key.public]))
    action = data(bytes(FLOOD_PAYLOAD_BYTES))
    flood = [wire.sign(key, target.ns, client.auto_id(BACKLOG_LIFE_MS), action) for _ in range(FLOOD_WRITES)]
    starving = asyncio.create_task(_starve(target.members))
    settling = asyncio.gather(*(client.settle(write, socket, patient=True) for write in flood))
    await faults.hold()
    await _expel(faults, target.ns, key, "a flood")
    starving.cancel()
    try:
        await asyncio.wait_for(settling, PROGRESS_LIMIT_S)
    except TimeoutError:
        client.record(Trouble("drains", "some writes of a flood got no verdict"))
    socket.close()


async def clocks(faults: Faults, target: Target) -> None:
    """All clocks jump ahead and return, and so do a minority's either way. Then a minority starts with wrong ones."""
    jumps = [(faults.nodes, 1, False), (target.minority, 1, False), (target.minority, -1, False)]
    for nodes, sign, restarts in (*faults.random.sample(jumps, len(jumps)), (target.minority, 1, True)):
        for node in nodes:
            node.set_clock(sign * CLOCK_JUMP_S)
        if restarts:
            await _down(faults, nodes)
        await asyncio.sleep(1 + faults.hold_s)
        statuses = await asyncio.gather(*(faults.admin(node, "/status") for node in faults.nodes))
        faults.client.record(Counted("clock_faults", sum(len(status["clock_faults"]) for status in statuses if status)))
        for node in nodes:
            node.set_clock(0)
        await asyncio.sleep(1.5)


@asynccontextmanager
async def _filled(faults: Faults, nodes: Sequence[Node], free_bytes: int) -> AsyncIterator[None]:
    """Begins once one of the nodes has noticed, or has stopped."""

    async def has_noticed(node: Node) -> bool:
        return node.exit_code() is not None or bool((await faults.admin(node, "/status") or {}).get("disk_full"))

    disks, limit = [node.disk for node in nodes if node.disk], now() + PROGRESS_LIMIT_S
    for disk in disks:
        disk.fill(free_bytes)
    while not any(await asyncio.gather(*map(has_noticed, nodes))):
        if now() > limit:
            raise Stuck("no node noticed that its disk was full")
        await asyncio.sleep(0.2)
    yield
    await faults.hold()
    for disk in disks:
        disk.empty()


async def fill(faults: Faults, target: Target) -> None:
    """Every member's disk is down to its reserve. Data may wait, but a revocation must pass."""
    key = faults.client.new_key()
    await faults.client.change(target.ns, wire.grant(wire.Role.WRITER, [key.public]))
    async with _filled(faults, target.members, WITHIN_RESERVE_BYTES):
        await asyncio.sleep(faults.hold_s)
        await _expel(faults, target.ns, key, "full disks")


async def overfill(faults: Faults, target: Target) -> None:
    """Another program takes the last byte of a majority's disks. A node may stop, but must start again with room."""
    async with _filled(faults, target.majority, 0):
        await asyncio.sleep(faults.hold_s)
    await asyncio.sleep(1)
    for node in target.majority:
        if (code := node.exit_code()) is not None:
            if code != 1:
                faults.client.record(Trouble("no-crash", f"{node.name} ended with {code} on a full disk"))
            node.start()


async def storm(faults: Faults, _: Target) -> None:
    """Kills, reboots, freezes and cuts that overlap, with no regard for majorities."""

    async def harass(node: Node) -> None:
        for _ in range(2):
            await faults.hold()
            faults.cut([node], faults.random.sample(faults.others([node]), 2))
            luck = faults.random.random()
            await (_frozen(faults, [node]) if luck < 0.3 else _down(faults, [node], reboot=luck > 0.7))
            faults.network.links.heal()

    await asyncio.gather(*map(harass, faults.random.sample(faults.nodes, len(faults.nodes) // 2 + 1)))


async def rollback(faults: Faults, _: Target) -> None:
    """Restores every disk together with its restart note. No promise covers that, so the run must fail.

    It keeps the folders and the file `origin`, since a node can tell a copy of files, and this stands for a snapshot.
    """
    places = [(place, node.folder / f"old-{place.name}") for node in faults.nodes for place in (node.data, node.notes)]
    for back in (False, True):
        for node in faults.nodes:
            node.stop()
        for place, copy in places:
            source, destination = (copy, place) if back else (place, copy)
            for file in list(destination.rglob("*")):
                if file.is_file() and file.name != "origin":
                    file.unlink()
            unmarked = shutil.ignore_patterns("origin")
            await asyncio.to_thread(shutil.copytree, source, destination, ignore=unmarked, dirs_exist_ok=True)
        for node in faults.nodes:
            node.start()
        await faults.recover()
        await faults.hold()


SURVIVABLE = [
    *(kill, reboot, blackout, terminate, freeze, cut, followers, restore, wipe),
    *(lose, vouch, move, shuffle, carve, outage, backlog, overload, storm, roll, stutter),
]
ON_OWN_DISKS = [fill, overfill]
BEFORE_UPGRADE = [f.__name__ for f in (kill, reboot, wipe, shuffle, carve, backlog)]
"""These leave the old build's disks with moves, splits and copied data."""
KINDS: dict[str, Kind] = {
    f.__name__: f for f in (*SURVIVABLE, *ON_OWN_DISKS, hub, lossy, clocks, upgrade, promote, rekey, rollback)
}
