"""The end of the process: it waits for the open writes, and does not pass for a success if they failed."""

import atexit
import functools
import os
import sys
from contextlib import suppress

from ._native import has_untold_failure, settle

atexit.register(settle)


@functools.cache
def settle_when_worker_ends() -> None:
    """The workers that `multiprocessing` forks skip `atexit`, and run only its own handlers. A worker
    drops those as it starts, which is after it has imported its module, so they are then added again."""
    if workers := sys.modules.get("multiprocessing.util"):

        def add_handlers(_: object) -> None:
            workers.Finalize(None, settle, exitpriority=0)
            workers.Finalize(None, _fail_worker, exitpriority=-sys.maxsize)

        add_handlers(None)
        workers.register_after_fork(settle_when_worker_ends, add_handlers)


def _fail_worker() -> None:
    """A worker ends with `os._exit`, which skips the handler that sets any other process's status."""
    if has_untold_failure() and sys.modules["multiprocessing"].parent_process():
        for stream in (sys.stdout, sys.stderr):
            with suppress(AttributeError, OSError, ValueError):
                stream.flush()
        os._exit(1)
