"""The command line as a client: single writes with retries, ordered lines, ranges and follows."""

import asyncio
import json
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

from ..record import Attempt, Head, Seen, Trouble, now
from ..wire import WriteId, batch, payload_hash, token_text
from .client import Client, Place
from .http import LINE_BYTES, glimpse_of_json

EXIT_CODES = {"saved": 0, "refused": 3, "unknown": 4, "not_yet": 5}
PROOF_FAILED = 6
KEY = "writer-0"


async def make_profile(client: Client) -> None:
    stage = client.stage
    keys = stage.folder / "home" / "keys"
    keys.mkdir(parents=True, exist_ok=True)
    for name in ("owner", KEY):
        (keys / f"{name}.key").touch(0o600)
        (keys / f"{name}.key").write_text(stage.key(name).seed.hex())
    add = ["profile", "add", "outside", "--network", stage.network, "--key", "owner", "--node"]
    commands = [*([*add, url] for url in stage.urls), ["profile", "use", "outside"]]
    if stage.operator:
        (file := stage.folder / "owner.ticket").write_text(token_text(stage.ticket(client.owner.public)))
        commands.append(["ticket", "use", str(file)])
    for words in commands:
        if (await run(client, *words))[0] != 0:
            raise RuntimeError(f"`keelway {' '.join(words)}` failed: see cli.log in the record")


@asynccontextmanager
async def started(client: Client, *words: str, binary: Path | None = None) -> AsyncIterator[asyncio.subprocess.Process]:
    env = {**os.environ, "KEELWAY_HOME": str(client.stage.folder / "home"), "KEELWAY_JSON": "true"}
    binary = binary or client.stage.old_binary or client.stage.binary
    pipe = asyncio.subprocess.PIPE
    with (client.stage.folder / "cli.log").open("a") as log:
        process = await asyncio.create_subprocess_exec(
            binary, *words, stdin=pipe, stdout=pipe, stderr=log, env=env, limit=LINE_BYTES
        )
    try:
        yield process
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.communicate()
    if process.returncode == PROOF_FAILED:
        client.record(Trouble("certified", f"`keelway {' '.join(words)}` says that a proof failed"))


async def run(
    client: Client, *words: str, stdin: bytes = b"", binary: Path | None = None
) -> tuple[int | None, list[dict[str, Any]]]:
    async with started(client, *words, binary=binary) as process:
        output, _ = await process.communicate(stdin)
    return process.returncode, [json.loads(line) for line in output.splitlines()]


def _through(client: Client) -> list[str]:
    return ["--node", client.any_url(), "--timeout", client.random.choice(["300ms", "2s", "5s"])]


def note_result(
    client: Client,
    via: str,
    ns: bytes,
    payload: bytes | list[bytes],
    sent: float,
    result: dict[str, Any],
    pipeline: str = "",
) -> None:
    """Records a write by `KEY`, from a result in the form of `write --json`. A list is an atomic batch."""
    if result["id"] is not None:
        key, write_id = client.writers[0], WriteId.printed(result["id"])
        content = payload_hash(payload) if isinstance(payload, bytes) else batch(key, ns, write_id, payload).content()
        parts = [] if isinstance(payload, bytes) else [payload_hash(one).hex() for one in payload]
        count = len(parts) or 1
        if result["seq"] and (result.get("last_seq") or result["seq"]) != result["seq"] + count - 1:
            client.record(Trouble("whole-batches", f"{via} says of {count} entries: {result}"))
        client.record(
            Attempt(
                *(via, ns.hex(), key.public.hex(), write_id.identity(), content.hex(), sent, now()),
                outcome=result["outcome"],
                seq=result["seq"],
                reason=result["reason"] or "",
                pipeline=pipeline,
                parts=parts,
            )
        )


async def writer(client: Client) -> None:
    """Writes, repeats with the ID that was printed or given, and reads the entry back from any node."""
    ns = client.stage.ns("mixed")
    while client.running():
        payload, write_id = client.payload_or_batch(), client.random.choice([None, client.unique()])
        stdin, flags = (payload, []) if isinstance(payload, bytes) else (b"\n".join(payload), ["--batch"])
        verdicts, seq = 0, None
        while verdicts < 2:
            words = ["write", ns.hex(), "--key", KEY, *flags, *(["--id", write_id] if write_id else [])]
            sent = now()
            code, results = await run(client, *words, *_through(client), stdin=stdin)
            for result in results:
                note_result(client, "cli", ns, payload, sent, result)
                if code != EXIT_CODES[result["outcome"]]:
                    client.record(Trouble("true-reasons", f"`keelway write` exited with {code} for {result}"))
                write_id, seq = result["id"] or write_id, result["seq"] or seq
                verdicts += result["outcome"] in ("saved", "refused")
            client.demand_progress(f"`keelway write` gives {results}")
        if seq:
            asked = now()
            code, entries = await run(client, "read", ns.hex(), "--from", str(seq), *_through(client))
            glimpses = [glimpse_of_json(entry) for entry in entries]
            client.record(Seen("cli", ns.hex(), "", client.unique(), seq, now(), glimpses))
            if code == 0:
                client.record(Head("cli", ns.hex(), asked, now(), seq - 1 + len(entries)))
        await client.pause(0.3)


async def lines(client: Client) -> None:
    ns = client.stage.ns("mixed")
    while client.running():
        pipeline, sent = client.unique(), now()
        payloads = [client.unique().encode() for _ in range(client.burst() or 150)]
        words = ["write", ns.hex(), "--lines", "--key", KEY, *_through(client)]
        _, results = await run(client, *words, stdin=b"\n".join(payloads))
        for payload, result in zip(payloads, results, strict=False):
            note_result(client, "cli", ns, payload, sent, result, pipeline)
        await client.pause(2)


async def follower(client: Client, ns: bytes, at: Place) -> None:
    """One `read --follow` for the whole run, which must outlast every fault."""
    stream = client.unique()
    async with started(client, "read", ns.hex(), "--follow", "--timeout", "60s", "--node", client.any_url()) as process:
        assert process.stdout
        rest = b""
        while chunk := await process.stdout.read(LINE_BYTES):
            done, (*whole, rest) = now(), (rest + chunk).split(b"\n")
            if entries := [glimpse_of_json(entry) for entry in json.loads(b"[" + b",".join(whole) + b"]")]:
                client.record(Seen("cli", ns.hex(), client.owner.public.hex(), stream, 1, done, entries))
                at.last = entries[-1][0]
        client.record(Trouble("progress", f"`read --follow` ended at {at.last} with {await process.wait()}"))


async def audit(client: Client, ns: bytes, binary: Path) -> None:
    """An export must verify from the network ID alone."""
    file = client.stage.folder / f"{ns.hex()[:12]}.export"
    for words in (["export", ns.hex(), "--out"], ["verify", "--network", client.stage.network]):
        if code := (await run(client, *words, str(file), binary=binary))[0]:
            client.record(Trouble("certified", f"`keelway {words[0]}` of {ns.hex()[:12]} exited with {code}"))
            return
    file.unlink()
