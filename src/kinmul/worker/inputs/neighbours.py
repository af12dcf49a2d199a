"""Workers that share a cache and a link tell each other what they are fetching, so that it comes only once.

A notice is an empty file in the fetcher's cache, which it keeps touching. A neighbour that is paused, starved
or dead stops doing so, and nobody waits for it any longer.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

from kinmul.worker.inputs.cache import DiskCache

LOOK_S = 0.01
STALE_S = 0.08
LONGEST_WAIT_S = 3.0  # for a neighbour that lives, but may be unable to fetch


class Neighbours:
    def __init__(self, disk: DiskCache) -> None:
        self._disk = disk
        self._own: set[Path] = set()
        self._awaited: dict[str, asyncio.Event] = {}  # by notice
        self._looking: asyncio.Task[None] | None = None

    @contextlib.contextmanager
    def fetching(self, digest: str) -> Iterator[None]:
        """The chunk should be in the cache when this ends."""
        if not self._disk.is_shared:
            yield
            return
        self._own.add(notice := Path(_notice(self._disk.directory, digest)))
        _touch(notice)
        self._keep_looking()
        try:
            yield
        finally:
            self._own.discard(notice)
            with contextlib.suppress(OSError):
                notice.unlink()

    def notice_of(self, digest: str) -> str | None:
        """That of a neighbour which is fetching this chunk."""
        return next(filter(_is_fresh, (_notice(each, digest) for each in self._disk.neighbours)), None)

    async def wait_for(self, notice: str) -> bool:
        """Until it is gone or stale. False if that takes too long."""
        ended = self._awaited.setdefault(notice, asyncio.Event())
        self._keep_looking()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_WAIT_S):
                await ended.wait()
        return ended.is_set()

    def _keep_looking(self) -> None:
        if self._looking is None or self._looking.done():
            self._looking = asyncio.create_task(self._look())

    async def _look(self) -> None:
        while self._own or self._awaited:
            await asyncio.sleep(LOOK_S)
            for own in self._own:
                _touch(own)
            for notice in [each for each in self._awaited if not _is_fresh(each)]:
                self._awaited.pop(notice).set()


def _notice(cache: Path, digest: str) -> str:
    return f"{cache}/{digest}.coming"


def _touch(notice: Path) -> None:
    with contextlib.suppress(OSError):
        notice.touch()


def _is_fresh(notice: str) -> bool:
    try:
        return abs(time.time() - os.stat(notice).st_mtime) < STALE_S
    except OSError:
        return False
