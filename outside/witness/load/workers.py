"""A group whose workers keep being killed, and whose sink rejects some entries always and some by chance."""

import asyncio
import json
import re
from contextlib import suppress
from typing import Any

from .. import wire
from ..commands import NOT_YET, UNKNOWN, demand, end, kill, spawn
from ..judge.groups import TRIES
from ..record import Worked
from ..wire import Write
from .client import Client
from .http import glimpse_of_json

SINK = """batch=$(cat); how=taken
case $batch in *'"data":"bad'*) how=rejected;; *'"data":"odd'*) [ $(($$ % 3)) = 0 ] || how=rejected;; esac
printf '%s\n%s\n' "$batch" "$how $KEELWAY_FENCE"; [ $how = taken ]"""
LONGEST_LIFE_S = 6


async def _work(client: Client, ns: bytes, letters: bytes, life_s: float | None) -> int | None:
    """One worker, which follows until it is killed, or with no life goes to the end. Returns its exit code."""
    words = ["pipe", ns.hex(), "--group", "mail", "--lease", "1s", "--tries", str(TRIES), "--exec", SINK]
    words += ["--dead-letter", letters.hex(), "--node", client.any_url(), *["--follow"] * bool(life_s)]
    process = await spawn(client, *words)
    try:
        if life_s:
            asyncio.get_running_loop().call_later(life_s, kill, process)
        batch: list[dict[str, Any]] = []
        output, _ = await process.communicate()
        for line in output.decode().splitlines():
            if verdict := re.search(r"^(taken|rejected) (\d+)$", line):
                entries = [glimpse_of_json(one) for one in batch if "signer" in one]
                client.record(Worked(ns.hex(), verdict[1], entries, int(verdict[2])))
                batch = []
            else:
                with suppress(ValueError):  # A kill may have cut the sink's input short.
                    batch.append(json.loads(line))
        return process.returncode
    finally:
        await end(process)


def _write(client: Client, ns: bytes) -> Write:
    key, write_id = client.random.choice(client.writers), client.auto_id()
    count = client.random.choice([1, 1, 1, 3]) if client.stage.batches else 1
    kinds = client.random.choices(["good", "odd", "bad"], [94, 3, 3], k=count)
    payloads = [f"{kind} {client.unique()}".encode() for kind in kinds]
    action = wire.batch(key, ns, write_id, payloads).encode() if count > 1 else wire.data(payloads[0])
    return wire.sign(key, ns, write_id, action)


async def play(client: Client) -> None:
    ns, letters = await client.create("inbox"), client.stage.ns("letters")
    if client.stage.batches:
        await client.change(ns, wire.allow_batches(True))
    # Workers write its entries, so it stays off the record, and the command line checks its proofs.
    await demand(client, "ns", "create", "letters", again=(UNKNOWN, NOT_YET))

    async def write() -> None:
        while client.running():
            await client.settle(_write(client, ns))
            await client.pause(0.2)

    async def work() -> None:
        while client.running():
            await _work(client, ns, letters, client.random.uniform(0.5, LONGEST_LIFE_S))

    await asyncio.gather(write(), work(), work())
    while code := await _work(client, ns, letters, None):
        client.demand_progress(f"the group's last worker exits with {code}")
    lines = await demand(client, "read", letters.hex())
    client.record(Worked(ns.hex(), "letter", [glimpse_of_json(json.loads(one["data"])) for one in lines[1:]]))
