"""The commands of operators and owners, whose failures are not part of the load."""

import asyncio
import json
import os
import signal
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from .load.client import Client, Stuck
from .load.http import LINE_BYTES
from .record import PROGRESS_LIMIT_S, now

UNKNOWN, NOT_YET = 4, 5


class Result(NamedTuple):
    code: int | None
    lines: list[dict[str, Any]]
    error: str


async def spawn(client: Client, *words: str | Path, binary: Path | None = None) -> asyncio.subprocess.Process:
    env = {**os.environ, "KEELWAY_HOME": str(client.stage.folder / "home"), "KEELWAY_JSON": "true"}
    pipe, folder = asyncio.subprocess.PIPE, client.stage.folder
    return await asyncio.create_subprocess_exec(
        binary or client.stage.binary,
        *words,
        stdin=pipe,
        stdout=pipe,
        stderr=pipe,
        env=env,
        cwd=folder,
        limit=LINE_BYTES,
    )


async def attempt(client: Client, *words: str | Path, stdin: bytes = b"", binary: Path | None = None) -> Result:
    process = await spawn(client, *words, binary=binary)
    try:
        output, error = await process.communicate(stdin)
    finally:
        await end(process)
    return Result(process.returncode, [json.loads(line) for line in output.splitlines()], error.decode())


async def demand(
    client: Client, *words: str | Path, again: tuple[int, ...] = (UNKNOWN,), binary: Path | None = None
) -> list[dict[str, Any]]:
    """Repeats the command while its exit code is one of `again`. It must then succeed."""
    limit = now() + PROGRESS_LIMIT_S
    while (result := await attempt(client, *words, binary=binary)).code:
        if result.code not in again or now() > limit:
            raise Stuck(
                f"`keelway {' '.join(map(str, words))}` exits {result.code}: {result.error} {result.lines[-1:]}"
            )
        await asyncio.sleep(0.3)
    return result.lines


def kill(process: asyncio.subprocess.Process) -> None:
    """The process's own method can reap it behind asyncio's back."""
    if process.returncode is None:
        with suppress(ProcessLookupError):
            os.kill(process.pid, signal.SIGKILL)


async def end(process: asyncio.subprocess.Process) -> None:
    kill(process)
    await process.communicate()
