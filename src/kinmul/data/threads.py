"""Shares the reading of one input among the machine's cores."""

import math
import mmap
import os
import sys
from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import chain, islice
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

T = TypeVar("T")
R = TypeVar("R")

MOST_THREADS = 32  # more would only wait for memory, and for the interpreter's lock
WORKING_BYTES = 160 << 20  # that the threads of one step may hold together


def threads_for(bytes_each: int) -> int:
    """One for each core, or fewer if they would take too much memory."""
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return min(cores, MOST_THREADS, max(2, WORKING_BYTES // max(1, bytes_each)))


def reserve(*shape: int) -> NDArray[np.uint8]:
    """A large array, of which only what is written takes memory.

    On Linux numpy would ask for huge pages, which a virtual machine may take ten times as long to provide.
    """
    if sys.platform != "linux":
        return np.empty(shape, np.uint8)
    size = math.prod(shape)
    return np.frombuffer(mmap.mmap(-1, size or 1, access=mmap.ACCESS_COPY), np.uint8, size).reshape(shape)


def in_order(
    work: Callable[[T], R], items: Iterable[T], threads: int, *, wait: bool = True, ahead: int = 0
) -> Generator[R, None, None]:
    """Yields `work(item)` for each item. It takes an item only shortly before a thread is free for it.

    With `ahead`, it works on so many further items while the next in order is late, and keeps their results.
    Without `wait`, work that is under way when the caller stops is left to end by itself.
    """
    items = iter(items)
    first = list(islice(items, 2 if threads else 0))
    if len(first) < 2:  # starting a thread takes longer than a small item does
        yield from map(work, chain(first, items))
        return
    pool = ThreadPoolExecutor(threads, thread_name_prefix="kinmul-reading")
    pending: deque[Future[R]] = deque()
    try:
        for item in chain((first.pop(0) for _ in range(2)), items):
            pending.append(pool.submit(work, item))
            if len(pending) > threads + max(ahead, threads // 4):
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        pool.shutdown(wait, cancel_futures=True)
