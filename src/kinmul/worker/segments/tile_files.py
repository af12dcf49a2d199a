"""The segments that this worker has synced to its disk. It keeps each until a coordinator releases it."""

import asyncio
import contextlib
import errno
import itertools
import os
import secrets
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

from kinmul import disks
from kinmul.data.chunks import digest as digest_of
from kinmul.errors import Unavailable
from kinmul.protocol.replies import Bytes
from kinmul.protocol.tiles import Holding, Release

UNCHECKED_SHARE = 2 / 3
ROOM_S = 5.0  # how long a tile waits for the archive to make room, which saves computing it again
SHORT_S = 5.0  # for which a worker says that it lacks room, after a tile has found none
WRITERS = 8  # syncs that are under way together share one commit of the filesystem's journal
_DRAFT = "draft"

Writer = tuple[int, int]  # a task's epoch and id
UNKNOWN: Writer = 0, 0  # as after a restart. Epochs begin at 1, so no abandoned task is this one
_KEPT = -1  # in place of a task, for an earlier tile that an epoch's owner wants kept
COPIED: Writer = 1 << 62, _KEPT  # from another rack. Later than any epoch, so see `Release.copies_up_to`


class _File(NamedTuple):
    number: int
    size: int
    writers: frozenset[Writer]  # several attempts at a tile, or several tiles, may have the same bytes
    archived: bool = False
    checked: bool = True  # when it was written


@dataclass(eq=False)
class _Write:
    job: str
    digest: str
    writers: frozenset[Writer]


@dataclass(eq=False)
class Draft:
    """A file that has no name yet."""

    path: Path
    size: int = 0
    reserved: int = 0  # of the room
    writing: asyncio.Future[None] | None = None  # its latest write, which goes on if its caller is cancelled


class TileFiles:
    """One file for each segment, named JOB.DIGEST. Use it from one event loop.

    On a full disk `evict` is asked to free so many bytes of something else, until it says that it cannot.
    """

    def __init__(self, directory: Path, limit: int, evict: Callable[[int], bool] = lambda _: False) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        disks.sync(*directory.resolve().parents[:3])  # the folders of the worker and its node are new too
        self.size = 0  # with those that are being written
        self.added = asyncio.Event()  # set with each new file; whoever follows them clears it
        self._directory, self._limit, self._evict = directory, limit, evict
        self._jobs: dict[str, dict[str, _File]] = {}
        self._writes: set[_Write] = set()  # under way
        self._newest: dict[str, int] = {}
        self._earliest: dict[str, int] = {}  # epoch
        self._short_until = 0.0
        self._numbers = itertools.count(1)
        self._threads = ThreadPoolExecutor(WRITERS, "tiles")
        self._readers = ThreadPoolExecutor(2, "readers")  # so that a reader does not wait behind syncs
        for path in directory.iterdir():
            job, _, digest = path.name.rpartition(".")
            if digest == _DRAFT:
                path.unlink()
            else:
                self._add(job, digest, path.stat().st_size, frozenset([UNKNOWN]))

    @property
    def lacks_room(self) -> bool:
        """Whether its tiles should go to the archive now. Only the worker knows its own limit and disk."""
        return self.size > self._limit / 2 or time.monotonic() < self._short_until

    async def put(
        self,
        job: str,
        digest: str,
        data: Bytes,
        writer: Writer = UNKNOWN,
        *,
        checked: bool = True,
        after: Draft | None = None,
        together: bool = False,
    ) -> None:
        """Returns once the bytes would survive a power cut. Raises `Unavailable` if there is no room.

        With `after`, they are the end of that draft, and the digest is that of the whole.
        With `together`, none of the job's segments can leave until all are here, so only the first waits.
        """
        draft = after or self.draft()
        size, follows = draft.size + len(data), together and job in self._jobs
        await self._reserve(draft, size, checked, waits=not follows)
        self._writes.add(write := _Write(job, digest, frozenset([writer])))
        writing = self._begin_write(draft, data, self._path(job, digest))

        def written(_: object) -> None:  # also if the caller was cancelled, or nobody would remove the file
            self._unreserve(draft)
            self._writes.remove(write)
            if writing.exception() is None:
                self._add(job, digest, size, write.writers, checked)
            self._remove_if_abandoned(job, digest)

        writing.add_done_callback(written)
        await self._wait_for(writing)

    def draft(self) -> Draft:
        return Draft(self._path(secrets.token_hex(8), _DRAFT))  # two segments may have the same bytes

    async def append(self, draft: Draft, data: Bytes, expected: int, *, checked: bool) -> None:
        """Writes without syncing. `expected` is the size that the draft will probably have in the end."""
        await self._reserve(draft, expected, checked)
        await self._wait_for(self._begin_write(draft, data, None))

    def discard(self, draft: Draft) -> None:
        """Removes a draft, unless it has been given its name."""

        def remove(_: object) -> None:
            if draft.reserved:
                self._unreserve(draft)
                self._threads.submit(draft.path.unlink, missing_ok=True)

        if draft.writing:
            draft.writing.add_done_callback(remove)

    async def _reserve(self, draft: Draft, size: int, checked: bool, *, waits: bool = True) -> None:
        """Only a new draft waits for room, or two could each hold what the other needs.

        Only checked segments can leave for the archive, so the others must leave room for a checker's copy.
        """
        if waits and not draft.reserved:
            await self._wait_for_room(size, checked)
        self.size += size - draft.reserved
        draft.reserved = size

    def _unreserve(self, draft: Draft) -> None:
        self.size -= draft.reserved
        draft.reserved = 0

    def _begin_write(self, draft: Draft, data: Bytes, name: Path | None) -> asyncio.Future[None]:
        work = partial(self._write, draft.path, draft.size, data, name)
        draft.writing = asyncio.get_running_loop().run_in_executor(self._threads, work)
        draft.size += len(data)
        return draft.writing

    async def _wait_for(self, writing: asyncio.Future[None]) -> None:
        try:
            await asyncio.shield(writing)
        except OSError as error:
            raise Unavailable(f"a tile cannot be written to {self._directory}: {error.strerror}") from None

    async def get(self, job: str, digest: str) -> bytes | None:
        """None unless the file is there and has its digest."""
        return await asyncio.get_running_loop().run_in_executor(self._threads, self._read, job, digest)

    async def get_ranges(self, job: str, ranges: Sequence[tuple[str, int, int]]) -> bytes | None:
        """For each file's digest, start and size, those bytes, end to end. The caller checks them."""

        def read(digest: str, start: int, size: int) -> bytes:
            with self._path(job, digest).open("rb", buffering=0) as file:
                return os.pread(file.fileno(), size, start)

        def read_all() -> bytes | None:
            with contextlib.suppress(OSError):
                return b"".join(itertools.starmap(read, ranges))
            return None

        files = self._jobs.get(job, {})
        if not all(digest in files and start + size <= files[digest].size for digest, start, size in ranges):
            return None
        return await asyncio.get_running_loop().run_in_executor(self._readers, read_all)

    def size_of(self, job: str, digest: str) -> int:
        """0 if there is no such file."""
        return file.size if (file := self._jobs.get(job, {}).get(digest)) else 0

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
        return tuple(Holding(job, newest, self._epoch_of(job)) for job, newest in self._newest.items())

    def _epoch_of(self, job: str) -> int:
        """A copy may have come too late for its commit, or lost its owner. Only the ledger can tell."""
        in_doubt = self.lacks_room and any(COPIED in file.writers for file in self._jobs[job].values())
        return 0 if in_doubt else self._earliest[job]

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
            self._abandon_earlier(release.job, release.epoch, set(release.keep), release.copies_up_to)

    def _abandon_earlier(self, job: str, epoch: int, keep: set[str], copies_up_to: int) -> None:
        files = self._jobs.get(job, {})
        for digest, file in list(files.items()):
            later = {writer for writer in file.writers if writer[0] >= epoch}
            if later != file.writers and digest in keep:
                later.add((epoch, _KEPT))
            if file.number <= copies_up_to and digest not in keep:
                later.discard(COPIED)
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

    def _holds_only_unchecked(self) -> bool:
        unchecked = 0
        for files in self._jobs.values():
            for file in files.values():
                if file.checked:
                    return False
                unchecked += file.size
        return unchecked == self.size

    async def _wait_for_room(self, size: int, checked: bool) -> None:
        """One checked segment may exceed the limit, or two workers could each wait for the other's check."""
        deadline, limit = time.monotonic() + ROOM_S, self._limit * (1 if checked else UNCHECKED_SHARE)
        while self.size and self.size + size > limit and not (checked and self._holds_only_unchecked()):
            self._short_until = time.monotonic() + SHORT_S
            if time.monotonic() > deadline:
                raise Unavailable(
                    f"{self.size:,} bytes of tiles wait for the archive on this worker, and "
                    f"worker.tile_bytes allows {self._limit:,}"
                )
            await asyncio.sleep(0.05)

    def _add(
        self, job: str, digest: str, size: int, writers: frozenset[Writer], checked: bool = True
    ) -> None:
        files = self._jobs.setdefault(job, {})
        before = files.get(digest) or _File(0, 0, frozenset())
        self.size += size - before.size
        self._newest[job] = next(self._numbers)
        epoch = min((epoch for epoch, _ in writers), default=0)
        self._earliest[job] = min(epoch, self._earliest.get(job, epoch))
        files[digest] = _File(self._newest[job], size, before.writers | writers, checked=checked)
        self.added.set()

    def _write(self, draft: Path, start: int, data: Bytes, name: Path | None) -> None:
        while True:
            try:
                return self._write_once(draft, start, data, name)
            except OSError as error:
                # After a failed sync, nobody knows which of the bytes before `start` are on the disk.
                full = error.errno in (errno.ENOSPC, errno.EDQUOT)
                if full:
                    self._short_until = time.monotonic() + SHORT_S
                if not (full and self._evict(2 * len(data))) or (start and name):
                    draft.unlink(missing_ok=True)
                    raise

    def _write_once(self, draft: Path, start: int, data: Bytes, name: Path | None) -> None:
        with draft.open("r+b" if start else "wb") as file:
            file.seek(start)
            file.write(data)
            file.flush()
            if name:
                os.fsync(file.fileno())
        if name:
            draft.replace(name)
            disks.sync(self._directory)

    def _read(self, job: str, digest: str) -> bytes | None:
        try:
            data = self._path(job, digest).read_bytes()
        except OSError:
            return None
        return data if digest_of(data) == digest else None

    def _path(self, job: str, digest: str) -> Path:
        return self._directory / f"{job}.{digest}"
