"""The end of the process: it waits for the open writes, and does not pass for a success if they failed."""

import atexit
import functools
import os
import sys
import threading
from contextlib import suppress

from ._native import has_untold_failure, settle

atexit.register(settle)


@functools.cache
def settle_when_worker_ends() -> None:
    """The workers that `multiprocessing` forks skip `atexit`, and run only its own handlers. A worker
    drops those as it starts, which is after it has imported its module, so this one is then added again."""
    if workers := sys.modules.get("multiprocessing.util"):

        def add_handler(_: object) -> None:
            workers.Finalize(None, _end_worker, exitpriority=-sys.maxsize)

        add_handler(None)
        workers.register_after_fork(settle_when_worker_ends, add_handler)
        if workers.is_exiting() and _is_worker():
            _Settler().start()


class _Settler(threading.Thread):
    def run(self) -> None:
        threading.main_thread().join()
        _settle_worker()


def _is_worker() -> bool:
    return sys.modules["multiprocessing"].parent_process() is not None


def _end_worker() -> None:
    """A worker's threads are joined only after its handlers have run, and may write until then."""
    if not _is_worker():
        return
    if _other_threads():
        _Settler().start()
    else:
        _settle_worker()


def _other_threads() -> list[threading.Thread]:
    others = (thread for thread in threading.enumerate() if thread is not threading.main_thread())
    return [thread for thread in others if not thread.daemon and not isinstance(thread, _Settler)]


def _settle_worker() -> None:
    """A worker ends with `os._exit`, which skips the handler that sets any other process's status."""
    while threads := _other_threads():
        threads[0].join()
    settle()
    if has_untold_failure():
        for stream in (sys.stdout, sys.stderr):
            with suppress(AttributeError, OSError, ValueError):
                stream.flush()
        os._exit(1)
