"""The tiles that this worker has synced to its disk. It keeps each until a coordinator releases it."""

import asyncio
import contextlib
import errno
import itertools
import os
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from kinmul import disks
from kinmul.data.chunks import digest as digest_of
from kinmul.errors import Unavailable
from kinmul.protocol.tiles import Holding, ReadPart, Release

UNCHECKED_SHARE = 2 / 3
ROOM_S = 5.0  # how long a tile waits for the archive to make room, which saves computing it again
WRITERS = 8  # syncs that are under way together share one commit of the filesystem's journal
_DRAFT = "draft"

Writer = tuple[int, int]  # a task's epoch and id
UNKNOWN: Writer = 0, 0  # as after a restart. Epochs begin at 1, so no abandoned task is this one
_KEPT = -1  # in place of a task, for an earlier tile that an epoch's owner wants kept


class _File(NamedTuple):
    number: int
    size: int
    writers: frozenset[Writer]  # several attempts at a tile, or several tiles, may have the same bytes
    archived: bool = False


@dataclass(eq=False)
class _Write:
    job: str
    digest: str
    writers: frozenset[Writer]


class TileFiles:
    """One file for each tile, named JOB.DIGEST. Use it from one event loop.

    On a full disk `evict` is asked to free so many bytes of something else, until it says that it cannot.
    """

    def __init__(self, directory: Path, limit: int, evict: Callable[[int], bool] = lambda _: False) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        disks.sync(*directory.resolve().parents[:3])  # the folders of the worker and its node are new too
        self.size = 0  # with those that are being written
        self._directory, self._limit, self._evict = directory, limit, evict
        self._jobs: dict[str, dict[str, _File]] = {}
        self._writes: set[_Write] = set()  # under way
        self._newest: dict[str, int] = {}
        self._earliest: dict[str, int] = {}  # epoch
        self._numbers = itertools.count(1)
        self._threads = ThreadPoolExecutor(WRITERS, "tiles")
        for path in directory.iterdir():
            job, _, digest = path.name.rpartition(".")
            if digest == _DRAFT:
                path.unlink()
            else:
                self._add(job, digest, path.stat().st_size, frozenset([UNKNOWN]))

    async def put(
        self,
        job: str,
        digest: str,
        data: bytes | bytearray | memoryview,
        writer: Writer = UNKNOWN,
        *,
        checked: bool = True,
    ) -> None:
        """Returns once the bytes would survive a power cut. Raises `Unavailable` if there is no room.

        Only checked tiles can leave for the archive, so the others must leave room for a checker's copy.
        """
        await self._wait_for_room(len(data), self._limit * (1 if checked else UNCHECKED_SHARE))
        self.size += len(data)
        self._writes.add(write := _Write(job, digest, frozenset([writer])))
        writing = asyncio.get_running_loop().run_in_executor(self._threads, self._write, job, digest, data)

        def written(_: object) -> None:  # also if the caller was cancelled, or nobody would remove the file
            self.size -= len(data)
            self._writes.remove(write)
            if writing.exception() is None:
                self._add(job, digest, len(data), write.writers)
            self._remove_if_abandoned(job, digest)

        writing.add_done_callback(written)
        try:
            await asyncio.shield(writing)
        except OSError as error:
            raise Unavailable(f"a tile cannot be written to {self._directory}: {error.strerror}") from None

    async def get(self, job: str, digest: str) -> bytes | None:
        """None unless the file is there and has its digest."""
        return await asyncio.get_running_loop().run_in_executor(self._threads, self._read, job, digest)

    async def get_part(self, part: ReadPart) -> bytes:
        def read() -> bytes:
            with contextlib.suppress(OSError), self._path(part.job, part.digest).open("rb") as file:
                return os.pread(file.fileno(), part.size, part.start)
            return b""

        return await asyncio.get_running_loop().run_in_executor(self._threads, read)

    def mark_archived(self, job: str, digest: str) -> None:
        if file := self._jobs.get(job, {}).get(digest):
            self._jobs[job][digest] = file._replace(archived=True)

    def unarchived(self) -> list[tuple[str, str]]:
        """Jobs and digests. The other holder may have archived some of them."""
        return [
            (job, digest)
            for job, files in self._jobs.items()
            for digest, file in files.items()
            if not file.archived
        ]

    def holdings(self) -> tuple[Holding, ...]:
        return tuple(Holding(job, newest, self._earliest[job]) for job, newest in self._newest.items())

    def release(self, release: Release) -> None:
        files = self._jobs.get(release.job, {})
        for digest in [digest for digest, file in files.items() if file.number <= release.up_to]:
            self._remove(release.job, digest)
        for digest in files.keys() & release.digests:  # a repair may have written the same bytes since
            later = (each for each in files[digest].writers if each[0] > release.epoch and each[1] != _KEPT)
            files[digest] = files[digest]._replace(writers=frozenset(later))
            self._remove_if_abandoned(release.job, digest)
        if release.tasks:
            self._abandon(release.job, {(release.epoch, task) for task in release.tasks})
        if release.keep is not None:
            self._abandon_earlier(release.job, release.epoch, set(release.keep))

    def _abandon_earlier(self, job: str, epoch: int, keep: set[str]) -> None:
        files = self._jobs.get(job, {})
        for digest, file in list(files.items()):
            later = {writer for writer in file.writers if writer[0] >= epoch}
            if later != file.writers and digest in keep:
                later.add((epoch, _KEPT))
            files[digest] = file._replace(writers=frozenset(later))
            self._remove_if_abandoned(job, digest)
        if job in self._jobs:
            self._earliest[job] = max(self._earliest[job], epoch)

    def _abandon(self, job: str, writers: set[Writer]) -> None:
        for write in self._writes:
            if write.job == job:
                write.writers -= writers
        files = self._jobs.get(job, {})
        for digest in [digest for digest, file in files.items() if file.writers & writers]:
            files[digest] = files[digest]._replace(writers=files[digest].writers - writers)
            self._remove_if_abandoned(job, digest)

    def _remove_if_abandoned(self, job: str, digest: str) -> None:
        """Not while the same bytes are being written again, since that write may already be in place."""
        file = self._jobs.get(job, {}).get(digest)
        if (
            file
            and not file.writers
            and not any(write.digest == digest and write.job == job for write in self._writes)
        ):
            self._remove(job, digest)

    def _remove(self, job: str, digest: str) -> None:
        self.size -= self._jobs[job].pop(digest).size
        with contextlib.suppress(OSError):
            self._path(job, digest).unlink()
        if not self._jobs[job]:
            del self._jobs[job], self._newest[job], self._earliest[job]

    async def _wait_for_room(self, size: int, limit: float) -> None:
        deadline = time.monotonic() + ROOM_S
        while self.size and self.size + size > limit:
            if time.monotonic() > deadline:
                raise Unavailable(
                    f"{self.size:,} bytes of tiles wait for the archive on this worker, and "
                    f"worker.tile_bytes allows {self._limit:,}"
                )
            await asyncio.sleep(0.05)

    def _add(self, job: str, digest: str, size: int, writers: frozenset[Writer]) -> None:
        files = self._jobs.setdefault(job, {})
        before = files.get(digest) or _File(0, 0, frozenset())
        self.size += size - before.size
        self._newest[job] = next(self._numbers)
        epoch = min((epoch for epoch, _ in writers), default=0)
        self._earliest[job] = min(epoch, self._earliest.get(job, epoch))
        files[digest] = _File(self._newest[job], size, before.writers | writers)

    def _write(self, job: str, digest: str, data: bytes | bytearray | memoryview) -> None:
        while True:
            try:
                return self._write_once(job, digest, data)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self._evict(2 * len(data)):
                    raise

    def _write_once(self, job: str, digest: str, data: bytes | bytearray | memoryview) -> None:
        draft = self._path(secrets.token_hex(8), _DRAFT)  # two tiles of a job may have the same bytes
        try:
            with draft.open("wb") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(self._path(job, digest))
        except OSError:
            draft.unlink(missing_ok=True)
            raise
        disks.sync(self._directory)

    def _read(self, job: str, digest: str) -> bytes | None:
        try:
            data = self._path(job, digest).read_bytes()
        except OSError:
            return None
        return data if digest_of(data) == digest else None

    def _path(self, job: str, digest: str) -> Path:
        return self._directory / f"{job}.{digest}"
