"""Waking the long polls of a job when it ends."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager


class Endings:
    def __init__(self) -> None:
        self._watchers: dict[str, set[asyncio.Event]] = {}

    @contextmanager
    def watching(self, job_id: str) -> Iterator[asyncio.Event]:
        """Enter it before reading the job, so that an end between the read and the wait is not missed."""
        ended = asyncio.Event()
        watchers = self._watchers.setdefault(job_id, set())
        watchers.add(ended)
        try:
            yield ended
        finally:
            watchers.remove(ended)
            if not watchers:
                del self._watchers[job_id]

    def announce(self, job_id: str) -> None:
        for ended in self._watchers.get(job_id, ()):
            ended.set()

    def announce_all(self) -> None:
        """Has every poll look again, since an ending may have been missed."""
        for job_id in self._watchers:
            self.announce(job_id)
