"""Telling the ledger of an upload's chunks, as many in one call as have come during the last."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

K = TypeVar("K", bound=Hashable)
V = TypeVar("V")
R = TypeVar("R")


class Batches(Generic[K, V, R]):
    """One call at a time for each key. All items of a call share its result, or its error."""

    def __init__(self, call: Callable[[K, list[V]], Awaitable[R]]) -> None:
        self._call = call
        self._gathering: dict[K, tuple[list[V], asyncio.Task[R]]] = {}
        self._running: dict[K, asyncio.Task[R]] = {}

    async def add(self, key: K, items: list[V]) -> R:
        if key not in self._gathering:
            task = asyncio.create_task(self._send(key))
            task.add_done_callback(lambda done: done.cancelled() or done.exception())  # all may have left
            self._gathering[key] = [], task
        gathered, task = self._gathering[key]
        gathered += items
        return await asyncio.shield(task)

    async def _send(self, key: K) -> R:
        if earlier := self._running.get(key):
            await asyncio.wait([earlier])
        items, self._running[key] = self._gathering.pop(key)
        try:
            return await self._call(key, items)
        finally:
            del self._running[key]
