"""Readers and ordered writers."""

from __future__ import annotations

import os
import tempfile
from collections.abc import Generator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ._native import Entry, Feed, Lane, Outcome, Saved
from ._tasks import finish

if TYPE_CHECKING:
    from typing_extensions import Self


class Reader:
    """Consecutive verified entries, for `for` or `async for`, by one consumer at a time.

    It fetches a bounded amount ahead, so it may be left unread for any time.
    """

    def __init__(self, feed: Feed) -> None:
        self._feed = feed

    @property
    def cursor(self) -> str:
        """The place after the last entry yielded, with a line for each merged reader. A read with
        `resume=cursor` goes on from there, and proves that the history is the same."""
        return "\n".join(self._feed.cursors())

    def save(self, path: str | os.PathLike[str]) -> None:
        """Replaces a file with the cursor, atomically. A read with `resume=Path(path)` takes it up."""
        with tempfile.NamedTemporaryFile("w", dir=Path(path).parent, delete=False) as file:
            try:
                print(self.cursor, file=file, flush=True)
                os.fsync(file.fileno())
                os.replace(file.name, path)
            except BaseException:
                Path(file.name).unlink(missing_ok=True)
                raise

    def close(self) -> None:
        """Ends the iteration, also from another thread or task."""
        self._feed.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Entry:
        if (entry := self._feed.next().wait()) is None:
            raise StopIteration
        return entry

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Entry:
        if (entry := await finish(self._feed.next())) is None:
            raise StopAsyncIteration
        return entry

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def merge(*readers: Reader) -> Reader:
    """One reader over many, in the order of arrival. Each namespace keeps its own order."""
    return Reader(Feed.merge([reader._feed for reader in readers]))


class Pending:
    """An ordered write that is under way. Await it, or call `result`."""

    __slots__ = ("_outcome",)

    def __init__(self, outcome: Outcome) -> None:
        self._outcome = outcome

    def result(self) -> Saved:
        return self._outcome.task().wait()

    def __await__(self) -> Generator[Any, None, Saved]:
        return finish(self._outcome.task()).__await__()


class Writer:
    """Writes many entries at a time, in order. The log gets a prefix of them: after one fails, so do
    the rest, and `write`, `flush` and the end of a `with` block raise that first failure."""

    def __init__(self, lane: Lane) -> None:
        self._lane = lane

    def write(self, data: bytes | str) -> Pending:
        """Waits for room among the open writes, not for this one's outcome."""
        return Pending(self._lane.write(data).wait())

    def flush(self) -> None:
        """Waits until all that was written is saved."""
        self._lane.flush().wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error: type[BaseException] | None, *_: object) -> None:
        if error is None:
            self.flush()


class AsyncWriter:
    """`Writer` for asyncio."""

    def __init__(self, lane: Lane) -> None:
        self._lane = lane

    async def write(self, data: bytes | str) -> Pending:
        return Pending(await finish(self._lane.write(data)))

    async def flush(self) -> None:
        await finish(self._lane.flush())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, error: type[BaseException] | None, *_: object) -> None:
        if error is None:
            await self.flush()
