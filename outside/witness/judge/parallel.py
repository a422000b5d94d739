"""Spreads signature checks over processes."""

import multiprocessing
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")

ITEMS_PER_TASK = 5000
PROCESSES = min(16, os.cpu_count() or 1)


def map_all(work: Callable[[T], R], items: Sequence[T]) -> list[R]:
    if len(items) <= ITEMS_PER_TASK:
        return list(map(work, items))
    with ProcessPoolExecutor(PROCESSES, multiprocessing.get_context("spawn")) as pool:
        return list(pool.map(work, items, chunksize=ITEMS_PER_TASK))
