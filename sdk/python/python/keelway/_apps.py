"""Readers of whole apps, and the workers of groups."""

from __future__ import annotations

import logging
from collections.abc import Awaitable, Callable, Iterable
from copy import copy
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Literal, NamedTuple, TypeAlias

from ._errors import Closed, ReadError
from ._native import Entry, Task, Turns
from ._streams import OnError
from ._tasks import finish

if TYPE_CHECKING:
    from typing_extensions import Self

    from ._native import _Notice, _Turn


class Claim(NamedTuple):
    """The shares that a worker holds. It ends as a whole when any of them goes to another worker, and
    every later claim has a higher fence."""

    fence: int
    shares: list[int]


class Notice(NamedTuple):
    """What a worker is told of a namespace, beside its entries."""

    kind: Literal["closed", "missed", "dead_letter"]
    ns: str
    seq: int
    """The last entry before the close, the last that was missed, or the dead letter."""
    first: int | None
    """The first entry that was missed."""
    time: float | None
    """The closing time, unless the last data has been dropped."""
    error: str | None
    """Why the dead letter was rejected."""


OwnPlaces: TypeAlias = Callable[[Claim], Iterable[str] | Awaitable[Iterable[str]]] | None


@dataclass(frozen=True)
class Batch:
    """Verified entries of one or more namespaces, each in its own order."""

    entries: list[Entry]
    cursors: dict[str, str]
    """By namespace, the places that are new or have moved."""
    claim: Claim
    """The claim under which a worker got them. Outside a group it has fence 0 and no shares."""
    notices: list[Notice] = field(default_factory=list)
    """Only the kinds that the worker asks for. A batch may have these and no entries."""


class Batches:
    """Batches for `for` or `async for`, by one consumer at a time. In a group, a loop commits a batch by
    asking for the next. The batch at which a loop is left comes again, also in another loop."""

    def __init__(self, turns: Turns, on_error: OnError, follow: bool, places: OwnPlaces = None) -> None:
        self._turns = turns
        self._on_error = on_error or logging.getLogger("keelway").warning
        self._places = places
        # A follow just stops. A read that has an end fails, so that nobody takes part of it for the whole.
        self._ends = (Closed,) if follow else ()

    @property
    def cursor(self) -> str:
        """For `read_app`'s `resume`, with a line for each namespace and for each of the reader's notes."""
        return "\n".join(self._turns.cursors())

    def _own_places(self, claim: tuple[int, list[int]]) -> Iterable[str] | Awaitable[Iterable[str]]:
        assert self._places, "only a worker that keeps its own places is asked for them"
        return self._places(Claim(*claim))

    def _report(self, error: ReadError) -> None:
        """After an interrupt the error comes again."""
        try:
            self._on_error(error)
        except Exception:
            next(self._turns)
            raise
        next(self._turns)

    def _ask(self) -> Task[_Turn]:
        return self._turns.next()

    def _turn(self) -> _Turn:
        try:
            return self._ask().wait()
        except self._ends:
            return None

    async def _aturn(self) -> _Turn:
        try:
            return await finish(self._ask())
        except self._ends:
            return None

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Batch:
        while (turn := self._turn()) is not None:
            if isinstance(turn, ReadError):
                self._report(turn)
            elif len(turn) == 4:
                batch = _batch(*turn)
                for _ in self._turns:  # A loop, for the reason in `Reader.__next__`.
                    return batch
            elif isinstance(places := self._own_places(turn), Iterable):
                self._turns.resume(list(places))
            else:
                raise TypeError("`places` is async, so take the batches with `async for`")
        raise StopIteration

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Batch:
        while (turn := await self._aturn()) is not None:
            if isinstance(turn, ReadError):
                self._report(turn)
            elif len(turn) == 4:
                batch = _batch(*turn)
                for _ in self._turns:  # A loop, for the reason in `Reader.__next__`.
                    return batch
            else:
                places = self._own_places(turn)
                self._turns.resume(list(await places if isinstance(places, Awaitable) else places))
        raise StopAsyncIteration

    def close(self) -> None:
        """Ends the iteration, also from another thread, and hands a worker's shares to the others."""
        self._turns.close().wait()

    async def aclose(self) -> None:
        await finish(self._turns.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()


class Worker(Batches):
    """Each loop gets a copy, so that only whoever took a batch can commit it."""

    def __init__(self, turns: Turns, on_error: OnError, follow: bool, places: OwnPlaces) -> None:
        super().__init__(turns, on_error, follow, places)
        self._loop: object = None
        self._last_to_ask: list[object] = [None]  # The copies share it.

    def __iter__(self) -> Self:
        if self._loop:
            return self
        loop = copy(self)
        loop._loop = object()
        return loop

    def __aiter__(self) -> Self:
        return self.__iter__()

    def reject(self, error: object) -> None:
        """Says that something in the batch in hand is bad. Its entries come again in smaller batches, until
        that is found. It then gets the group's `tries`, while the other namespaces go on."""
        text = f"{type(error).__name__}: {error}" if isinstance(error, BaseException) else str(error)
        self._turns.reject(text.encode(errors="replace").decode())

    def _ask(self) -> Task[_Turn]:
        if self._last_to_ask[0] is not self._loop:
            self._turns.put_back()
            self._last_to_ask[0] = self._loop
        return super()._ask()


def _batch(
    entries: list[Entry], cursors: dict[str, str], claim: tuple[int, list[int]] | None, notices: list[_Notice]
) -> Batch:
    return Batch(
        entries, cursors, Claim(*claim) if claim else Claim(0, []), [Notice(*told) for told in notices]
    )
