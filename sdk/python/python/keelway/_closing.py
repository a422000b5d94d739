"""A namespace's closing time, with its extensions."""

from collections.abc import AsyncIterator, Iterator

from ._native import Watch
from ._tasks import finish


class Closing:
    """When a namespace closes, and whether it has. `closed` is None if dropped data leaves that unknown.

    `for` and `async for` give it now and after each change, and end once the namespace has closed.
    """

    def __init__(self, watch: Watch, state: tuple[float | None, bool | None]) -> None:
        self._watch = watch
        self.closes_at, self.closed = state

    def __iter__(self) -> Iterator["Closing"]:
        yield self
        while not self.closed:
            self.closes_at, self.closed = self._watch.changed().wait()
            yield self

    async def __aiter__(self) -> AsyncIterator["Closing"]:
        yield self
        while not self.closed:
            self.closes_at, self.closed = await finish(self._watch.changed())
            yield self
