"""Readers and ordered writers."""

from __future__ import annotations

import asyncio
import os
import re
from collections.abc import Callable, Coroutine, Generator, Iterable
from typing import TYPE_CHECKING, Any, TypeAlias

from ._arguments import batch_of
from ._errors import ReadError
from ._files import replace_cursor
from ._native import Entry, Feed, Lane, Outcome, Saved, Task, namespace_id
from ._tasks import finish, is_time_to_give_way

if TYPE_CHECKING:
    from typing_extensions import Self

OnError: TypeAlias = Callable[[ReadError], object] | None
# A network and a public key, which together turn a name into an ID.
Owner: TypeAlias = tuple[str, str]

ID = re.compile("[0-9a-fA-F]{64}")


def _raise(error: ReadError) -> None:
    raise error


class Reader:
    """Consecutive verified entries, for `for` or `async for`, by one consumer at a time.

    It fetches a bounded amount ahead, so it may be left unread for any time.
    """

    def __init__(self, feed: Feed, on_error: OnError = None, owners: Iterable[Owner] = ()) -> None:
        self._feed = feed
        self._owners = frozenset(owners)
        self._on_error = on_error or _raise

    @property
    def cursor(self) -> str:
        """The place after the last entry yielded, with a line for each merged reader. A read with
        `resume=cursor` goes on from there, and proves that the history is the same."""
        return "\n".join(self._feed.cursors())

    @property
    def skipped(self) -> int:
        """With `latest`, how many of its namespace's entries were passed over before the last one yielded."""
        return self._feed.skipped()

    def add(self, reader: Reader) -> None:
        """Takes up another reader's namespaces, as `merge` does, also while a loop waits. From now on the
        loop ends only with `close`."""
        self._feed.stay_open()
        self._feed.add(reader._feed)
        self._owners |= reader._owners

    def drop(self, ns: str) -> None:
        """Gives nothing more of a namespace, and forgets its place. From now on the loop ends only with
        `close`."""
        ids = [ns.lower()] if ID.fullmatch(ns) else [namespace_id(*owner, ns) for owner in self._owners]
        if not ids:
            raise ValueError("names of namespaces need a key: connect with key=..., or give the ID")
        self._feed.stay_open()
        self._feed.drop([{"ns": one, "given": ns} for one in ids])

    def save(self, path: str | os.PathLike[str]) -> None:
        """Puts the cursor in a file, durably, beside the places of other namespaces that are there. A read
        with `resume=Path(path)` takes it up."""
        replace_cursor(path, self.cursor)

    def close(self) -> None:
        """Ends the iteration, also from another thread or task."""
        self._feed.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Entry:
        while True:
            # Python runs signal handlers after a call, but not between a loop's step and a return. So no
            # KeyboardInterrupt can come between moving the cursor and handing over the entry.
            for entry in self._feed:
                return entry
            try:
                if not self._feed.turn_page().wait():
                    raise StopIteration
            except ReadError as error:
                self._on_error(error)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Entry:
        if is_time_to_give_way():
            await asyncio.sleep(0)
        while True:
            for entry in self._feed:  # A loop, for the reason in `__next__`.
                return entry
            try:
                if not await finish(self._feed.turn_page()):
                    raise StopAsyncIteration
            except ReadError as error:
                self._on_error(error)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def merge(*readers: Reader, on_error: OnError = None) -> Reader:
    """One reader over many, in the order of arrival. Each namespace keeps its own order, and may be in
    only one of the readers.

    One namespace's `ReadError` ends only that namespace. It goes to `on_error`, or else it is raised,
    and iterating again goes on with the others.
    """
    owners = (owner for reader in readers for owner in reader._owners)
    return Reader(Feed.merge([reader._feed for reader in readers]), on_error, owners)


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
    """Writes many entries at a time, in the order of the calls. The log gets a prefix of them: after one
    fails, so do the rest, and `write`, `flush` and the end of a `with` block raise that first failure.

    Where the owners have set `batches`, writes that wait together are gathered into atomic batches. Each
    keeps its own number and `id`, and shares its receipt with the others of its batch."""

    def __init__(self, lane: Lane) -> None:
        self._lane = lane

    def write(self, data: bytes | str) -> Pending:
        """Takes the write, and then waits for room among the open writes, not for this one's outcome."""
        taken = self._lane.write(data)
        return Pending(taken if isinstance(taken, Outcome) else taken.wait())

    def write_batch(self, payloads: Iterable[bytes | str]) -> Pending:
        """As `write`, for entries that take consecutive numbers, all or none."""
        taken = self._lane.write_batch(batch_of(payloads))
        return Pending(taken if isinstance(taken, Outcome) else taken.wait())

    def flush(self) -> None:
        """Waits until all that was written is saved."""
        self._lane.flush().wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error: type[BaseException] | None, *_: object) -> None:
        if error is None:
            self.flush()


async def _when_room(taken: Outcome | Task[Outcome]) -> Pending:
    if not isinstance(taken, Outcome):
        return Pending(await finish(taken))
    if is_time_to_give_way():
        await asyncio.sleep(0)
    return Pending(taken)


class AsyncWriter:
    """`Writer` for asyncio."""

    def __init__(self, lane: Lane) -> None:
        self._lane = lane

    def write(self, data: bytes | str) -> Coroutine[Any, Any, Pending]:
        """The call itself takes the write, so no scheduling or cancelling of tasks can reorder or skip one.
        Awaiting it waits for room."""
        return _when_room(self._lane.write(data))

    def write_batch(self, payloads: Iterable[bytes | str]) -> Coroutine[Any, Any, Pending]:
        return _when_room(self._lane.write_batch(batch_of(payloads)))

    async def flush(self) -> None:
        await finish(self._lane.flush())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, error: type[BaseException] | None, *_: object) -> None:
        if error is None:
            await self.flush()
