"""Turns the native part's tasks into blocking calls and coroutines."""

import asyncio
import functools
import itertools
from collections.abc import Callable, Coroutine
from typing import Any, ParamSpec, TypeVar
from weakref import WeakKeyDictionary

from ._native import Bell, Task

P = ParamSpec("P")
T = TypeVar("T")

# A coroutine whose tasks are always ready gives way to the others this often.
_GIVE_WAY_EVERY = 1024

_tokens = itertools.count(1)
_steps = itertools.count(1)


class _Waiters:
    """One event loop's bell, and the futures that wait for its tokens."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.bell = Bell()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.bell.fileno(), self._wake)

    def _wake(self) -> None:
        for token in self.bell.take():
            future = self.futures.get(token)
            if future is not None and not future.done():
                future.set_result(None)


_waiters: WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters] = WeakKeyDictionary()


def is_time_to_give_way() -> bool:
    return next(_steps) % _GIVE_WAY_EVERY == 0


async def finish(task: Task[T]) -> T:
    """Waits for a task. There is no suspension between its end and the return, so a cancellation
    cannot lose its result."""
    loop = asyncio.get_running_loop()
    waiters = _waiters.get(loop) or _waiters.setdefault(loop, _Waiters(loop))
    token = next(_tokens)
    try:
        if is_time_to_give_way():
            await asyncio.sleep(0)
        while (result := task.poll(waiters.bell, token)) is None:
            future = waiters.futures[token] = loop.create_future()
            await future
    except BaseException:
        task.abandon()
        raise
    finally:
        waiters.futures.pop(token, None)
    return result[0]


def blocking(start: Callable[P, Task[T]]) -> Callable[P, T]:
    @functools.wraps(start)
    def call(*args: P.args, **kwargs: P.kwargs) -> T:
        return start(*args, **kwargs).wait()

    return call


def awaiting(start: Callable[P, Task[T]]) -> Callable[P, Coroutine[Any, Any, T]]:
    @functools.wraps(start)
    async def call(*args: P.args, **kwargs: P.kwargs) -> T:
        return await finish(start(*args, **kwargs))

    return call


def taking(start: Callable[P, Task[T]]) -> Callable[P, Coroutine[Any, Any, T]]:
    """As `awaiting`, for a write. The call itself takes it, since its coroutine may never run."""

    @functools.wraps(start)
    def call(*args: P.args, **kwargs: P.kwargs) -> Coroutine[Any, Any, T]:
        return finish(start(*args, **kwargs))

    return call
