"""A namespace's closing time, with its extensions."""

from collections.abc import AsyncIterator, Iterator

from ._native import Watch
from ._tasks import finish


class Closing:
    """When a namespace closes, and whether it has. `closed` is None if that is unknown.

    `for` and `async for` give it now and after each change, and end once the namespace has closed.
    """

    def __init__(self, watch: Watch, state: tuple[float | None, bool | None]) -> None:
        self._watch = watch
        self.closes_at, self.closed = state

    def __iter__(self) -> Iterator["Closing"]:
        return _States(self, self._watch)

    def __aiter__(self) -> AsyncIterator["Closing"]:
        return _States(self, self._watch)


class _States:
    """It is no generator, which a cancelled wait would end."""

    def __init__(self, closing: Closing, watch: Watch) -> None:
        self._closing, self._watch, self._has_begun = closing, watch, False

    def __iter__(self) -> "_States":
        return self

    def __aiter__(self) -> "_States":
        return self

    def __next__(self) -> Closing:
        it = self._closing
        if self._has_begun:
            if it.closed:
                raise StopIteration
            it.closes_at, it.closed = self._watch.changed((it.closes_at, it.closed)).wait()
        self._has_begun = True
        return it

    async def __anext__(self) -> Closing:
        it = self._closing
        if self._has_begun:
            if it.closed:
                raise StopAsyncIteration
            it.closes_at, it.closed = await finish(self._watch.changed((it.closes_at, it.closed)))
        self._has_begun = True
        return it
