"""Losses that no majority survives, their recovery as the manual describes it, and operators' rarer tasks."""

import asyncio
import shutil
from collections.abc import Sequence
from pathlib import Path

from ..commands import UNKNOWN, attempt, demand, end, spawn
from ..faults import Faults, Target, stop_cleanly
from ..load.client import ROOMS
from ..network import Node
from ..proofs import Charter, bits
from ..record import Disaster, Trouble, now

APP, GROUP, LEDGER = "house", "shared", "ledger"
LOTS = ["mixed", *ROOMS]
GROUPS = [GROUP, "python", "typescript"]
MARGIN_S = 5.0
"""A recovery may leave out this much of what came before its survivors stopped."""


class EraFaults(Faults):
    async def aim(self, ns: bytes) -> Target:
        """Asks the command line, since the check's own socket client knows no decrees."""
        (shown,) = await demand(self.client, "ns", "show", ns.hex())
        members = [node for node in self.random.sample(self.nodes, len(self.nodes)) if node.name in shown["members"]]
        members.sort(key=lambda node: node.name != shown["leader"])
        return Target(ns, Charter(bits(ns)[: int(shown["committee"].split("/")[1])], 0, {}, {}), members)


async def back_up(faults: Faults, nodes: Sequence[Node]) -> list[Path]:
    files = [node.folder / f"{faults.client.unique()}.kwb" for node in nodes]
    commands = (("node", "backup", file, "--config", node.config) for node, file in zip(nodes, files, strict=True))
    await asyncio.gather(*(demand(faults.client, *words) for words in commands))
    return files


async def _cut_power(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.freeze()
    await asyncio.gather(*(asyncio.to_thread(node.lose_power) for node in nodes))


async def _start_on_new_disks(nodes: Sequence[Node]) -> None:
    for node in nodes:
        await asyncio.to_thread(shutil.rmtree, node.data)
        node.start("--new-disk")


async def _eras(faults: Faults) -> dict[str, int]:
    shown = await asyncio.gather(*(demand(faults.client, "ns", "show", name) for name in (*LOTS, LEDGER)))
    return {line["ns"]: line.get("era", 0) for (line,) in shown}


async def _recover(faults: Faults, before: dict[str, int], safe_until: float, *sources: str | Path) -> None:
    """The first `apply` is killed, and a node with it."""
    client = faults.client
    planning = ("recover", "plan", *sources, "--out", "plan", "--replace", "--timeout", "4s")
    await demand(client, *planning)
    await demand(client, "sign", "plan", "--key", "steward")
    applying = await spawn(client, "recover", "apply", "plan")
    await client.pause(1.5)
    await end(applying)
    victim = faults.random.choice([node for node in faults.nodes if node.process])
    victim.stop()
    victim.start()
    await demand(client, "recover", "apply", "plan", "--timeout", "30s")
    recovered, after = now(), await _eras(faults)
    client.record(Disaster(safe_until, recovered, spared := [ns for ns in after if after[ns] == before[ns]]))
    for ns in after.keys() - spared:
        early = await attempt(client, "write", ns, "--expect-seq", str(1 << 40), "early")
        if early.lines[0]["reason"] != "frozen" and early.code != UNKNOWN:
            client.record(Trouble("frozen", f"before it is resumed, a write to {ns[:12]} gives {early}"))
    await resume(faults)


async def resume(faults: Faults) -> None:
    """A listing can outlast its lot, so the owner repeats each creation."""
    client = faults.client
    await demand(client, "ns", "resume", APP)
    await attempt(client, "ns", "resume", APP, "--app")
    for listed in await demand(client, "app", "list", APP):
        if (await attempt(client, "ns", "resume", listed["ns"])).code:
            await demand(client, "ns", "create", listed["name"], "--app", APP, "--accept-era", "1000")
    for group in GROUPS:
        await attempt(client, "ns", "resume", f"group/app/{client.stage.ns(APP).hex()}/{group}", "--timeout", "60s")
    await demand(client, "ns", "resume", LEDGER)


async def all_disks(faults: Faults, _: Target) -> None:
    """Every disk is lost, some seconds after the backups."""
    before, safe_until = await _eras(faults), now() - MARGIN_S
    backups = await back_up(faults, faults.nodes)
    await asyncio.sleep(2 * faults.hold_s)
    await _cut_power(faults.nodes)
    await _start_on_new_disks(faults.nodes)
    await faults.hold()
    await _recover(faults, before, safe_until, *backups)


async def most_disks(faults: Faults, target: Target) -> None:
    """A majority is lost. One of them is named lost, and returns with its disk after the recovery."""
    before, backups = await _eras(faults), await back_up(faults, faults.nodes)
    await faults.hold()
    safe_until, (absent, *wiped), survivors = now() - MARGIN_S, target.majority, faults.others(target.majority)
    faults.cut(target.majority, survivors)
    await faults.hold()
    await _cut_power(target.majority)
    for node in survivors:
        node.stop()  # This also drops what the cut has held back.
    faults.network.links.heal()
    for node in survivors:
        node.start()
    await _start_on_new_disks(wiped)
    await asyncio.sleep(3)
    await _recover(faults, before, safe_until, *backups, *await back_up(faults, survivors), "--lost", absent.name)
    absent.start()


async def old_copies(faults: Faults, _: Target) -> None:
    """Every node is put back from a copy of its folder, each of another age."""
    before, safe_until = await _eras(faults), now() - MARGIN_S
    for node in faults.nodes:
        node.freeze()
        await asyncio.to_thread(shutil.copytree, node.data, node.folder / "copy")
        node.thaw()
        await faults.client.pause(0.5)
    await faults.hold()
    await _cut_power(faults.nodes)
    for node in faults.nodes:
        await asyncio.to_thread(node.put_data, node.folder / "copy")
        node.start()
    await asyncio.sleep(3)
    await _recover(faults, before, safe_until, *await back_up(faults, faults.nodes))


async def relocate(faults: Faults, target: Target) -> None:
    """A majority's data folders move at once."""
    for node in target.majority:
        await stop_cleanly(faults, node)
    for node in target.majority:
        await demand(faults.client, "node", "depart", "--config", node.config)
        await asyncio.to_thread(shutil.copytree, node.data, node.folder / "copy")
        await asyncio.to_thread(node.put_data, node.folder / "copy")
        node.start("--arrive")


DISASTERS = [all_disks, most_disks, old_copies]
