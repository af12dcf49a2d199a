"""One queue for each direction of a machine's link, which all the workers of that machine share.

A link is full with a few transfers. More of them only make each one slower, including those of an urgent job
that comes next. So a machine carries a few at a time, the lowest rank first, and fetches each chunk once.
While no more urgent job is about, a job may have more, since busy workers need many to fill a fast link.

No process is in charge, and there is no lock. Each worker keeps one row of a small file up to date, and
decides for itself from all the rows. When its transfer ends, it wakes whoever waits for that. The row of a
frozen or dead worker soon lapses. The rows only say when to begin, so a race or a damaged row costs at most a
needless transfer or a short wait. See journal/one-queue-for-a-link.md.
"""

import asyncio
import contextlib
import errno
import heapq
import itertools
import math
import os
import socket
import struct
import time
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from kinmul import disks
from kinmul.worker.resources.turns import outranks

PLACES = 4  # of a link, or one for each worker if they are more
BEAT_S, STALE_S = 0.025, 0.1  # a worker renews its row so often, and the row counts for so long
QUIET_S = 0.05  # a transfer that has moved no byte for so long is not on the link, and frees its place
TRICKLE_S = 0.5  # and so does one that takes this long for a chunk, since its other end is slow
LONGEST_WAIT_S = 3.0  # for a chunk that a neighbour is fetching, but may be unable to get
CONTESTED_S = 10.0  # after a more urgent job has used the link, for which a job is held to its places
LISTED, LISTED_CHUNKS, MOST_ROWS = 12, 64, 1024  # transfers and chunks in a row, and rows that are read
_KEY = 8  # bytes of a digest, by which a row names a chunk

_ROW = struct.Struct(f"=d{LISTED}d{LISTED_CHUNKS * _KEY}s{_KEY}sdddd")  # a `_Row`, and then the two below
_SUMMARY = struct.Struct(f"=d{_ROW.size - 24}xdd")  # `written_at`, the lowest rank served lately, and when


class _Row(NamedTuple):
    """What one worker has told the others. Numpy would take several times as long over so few rows."""

    written_at: float
    moving: Sequence[float]  # the ranks of its transfers that have a place, and then infinity
    chunks: bytes  # the keys of those that it is fetching end to end, and then zeros
    awaited: bytes  # the key of a chunk that it leaves to another transfer
    next_rank: float  # of its first transfer that lacks only a place, or infinity
    served_at: float  # when it last got a place. Workers with equal ranks take turns

    @classmethod
    def read(cls, rows: memoryview, number: int) -> "_Row":
        written_at, *moving, chunks, awaited, rank, at, _, _ = _ROW.unpack_from(rows, number * _ROW.size)
        return cls(written_at, moving, chunks, awaited, rank, at)


_Others = dict[int, _Row]  # the other workers' rows that have not lapsed, by their numbers


@dataclass(eq=False)
class Transfer:
    rank: float
    key: bytes  # of its chunk, if it has one
    is_needed: Callable[[], bool]
    could_bring: Iterable[str]  # the digests of further chunks. They are read only as it begins
    most_brought: int
    decided: asyncio.Event = field(default_factory=asyncio.Event)
    began: float = 0  # it stays zero if the transfer is not needed any more
    moved_at: float = 0
    is_due_a_test: bool = True  # of `is_needed`, which may look into every neighbour's cache
    companions: dict[str, bytes] = field(default_factory=dict)  # those that it does bring, with their keys

    def moved(self) -> None:
        self.moved_at = time.monotonic()


_Entry = tuple[float, int, Transfer]  # with its rank and its number


class Link:
    """One worker's part in a queue. All who name the same `file` share that."""

    def __init__(self, file: Path, own_places: float = math.inf) -> None:
        """This worker runs at most `own_places` transfers, and as many again for more urgent jobs."""
        self._file, self._own_places = file, own_places
        try:
            self._descriptor = os.open(file, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        except OSError:  # then this worker has a queue of its own
            self._descriptor = disks.memory_file()
        self._rows = memoryview(bytearray(MOST_ROWS * _ROW.size))
        self._queue: list[_Entry] = []
        self._arrivals = itertools.count()
        self._following: dict[
            bytes, list[_Entry]
        ] = {}  # by the key of a chunk that is on its way for another
        self._running: list[Transfer] = []
        self._served_at, self._best = 0.0, (math.inf, 0.0)
        self._timer: asyncio.Handle | None = None
        self._ended: list[bytes] = []  # the keys of the transfers whose end nobody has been told of
        self._coming = b""  # the keys of all chunks on their way to this machine, as of the last look
        # The kernel gives a socket's name to one process, until that ends. So the name also reserves a row.
        self._bell = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._row = next(filter(self._reserve, itertools.count()))

    @contextlib.asynccontextmanager
    async def turn(
        self,
        rank: float,
        digest: str = "",
        is_needed: Callable[[], bool] = lambda: True,
        most_s: float | None = None,
        could_bring: Iterable[str] = (),
        most_brought: int = 0,
    ) -> AsyncIterator[Transfer]:
        """Waits for a place, but no longer than `most_s`.

        For a chunk, it first waits for any transfer of the same `digest`, which should leave it in the cache.
        The transfer's `companions` are the first of `could_bring` that nobody else is fetching.
        """
        transfer = Transfer(rank, _key(digest), is_needed, could_bring, most_brought)
        heapq.heappush(self._queue, (rank, next(self._arrivals), transfer))
        self._look_soon()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(most_s):
                    await transfer.decided.wait()
            if not transfer.decided.is_set():
                self._begin(transfer)
            yield transfer
        finally:
            transfer.decided.set()
            if transfer.began:
                self._running.remove(transfer)
                self._ended += transfer.key, *transfer.companions.values()
                self._look_soon()

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._bell)
        if self._timer:
            self._timer.cancel()
        self._bell.close()
        os.close(self._descriptor)

    def _look_soon(self, after_s: float = 0) -> None:
        """Schedules one look at the queue, for all that happens in this pass of the event loop."""
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(after_s, self._look)

    def _look(self) -> None:
        """Begins what may begin, tells the others, and listens for them for as long as anything is left."""
        size, now, loop = 0, time.monotonic(), asyncio.get_running_loop()
        self._look_soon(BEAT_S)  # first, so that an error below leaves no transfer waiting for ever
        with contextlib.suppress(OSError):
            size = os.preadv(self._descriptor, [self._rows], 0)
        others, best_rank = _Others(), math.inf
        rows = self._rows[: size - size % _ROW.size]
        for number, (written_at, rank, served_at) in enumerate(_SUMMARY.iter_unpack(rows)):
            if served_at > 0 and abs(now - served_at) < CONTESTED_S:  # even if the row has lapsed
                best_rank = min(best_rank, rank)
            if written_at > 0 and abs(now - written_at) < STALE_S and number != self._row:
                others[number] = _Row.read(rows, number)
        places = max(PLACES, size // _ROW.size)
        self._write(now, next_rank := self._admit(others, places, best_rank, now))
        lines = [(each.next_rank, each.served_at, number) for number, each in others.items()]
        rank, _, first = min([*lines, (next_rank, self._served_at, self._row)])
        if first != self._row and rank < math.inf and self._taken(rank, others, now) < places:
            self._wake(first)
        for number, row in others.items():
            if row.awaited in self._ended:
                self._wake(number)
        self._ended.clear()
        if self._queue or self._following or self._running:
            loop.add_reader(self._bell, self._woken)
        else:
            assert self._timer
            self._timer.cancel()
            loop.remove_reader(self._bell)

    def _admit(self, others: _Others, places: int, best_rank: float, now: float) -> float:
        """Decides on this worker's transfers in their order. Returns the `next_rank` of its row."""
        self._coming = b"".join([self._chunks(now), *(each.chunks for each in others.values())])
        for key in [key for key in self._following if key not in self._coming]:
            for entry in self._following.pop(key):
                heapq.heappush(self._queue, entry)
        while self._queue:
            rank, _, transfer = entry = self._queue[0]
            if transfer.key and transfer.key in self._coming:
                self._following.setdefault(transfer.key, []).append(entry)
                transfer.is_due_a_test = True
            elif not transfer.decided.is_set():
                is_full = self._is_full(rank)
                must_wait = is_full or (
                    outranks(best_rank, rank) and self._lacks_place(rank, others, places, now)
                )
                if (transfer.is_due_a_test or not must_wait) and not transfer.is_needed():
                    transfer.decided.set()
                elif must_wait:
                    transfer.is_due_a_test = False
                    return math.inf if is_full else rank
                else:
                    self._begin(transfer)
                    self._coming += transfer.key
                    self._take_along(transfer)
            heapq.heappop(self._queue)
        return math.inf

    def _take_along(self, transfer: Transfer) -> None:
        """Chooses its companions. It gets fewer when the queue is short, so that all places stay in use."""
        most = min(transfer.most_brought, int(len(self._queue) / self._own_places))
        free = (each for each in transfer.could_bring if _key(each) not in self._coming)
        for digest in itertools.islice(free, most):
            transfer.companions[digest] = _key(digest)
            self._coming += _key(digest)

    def _lacks_place(self, rank: float, others: _Others, places: int, now: float) -> bool:
        promised = sum((each.next_rank, each.served_at) < (rank, self._served_at) for each in others.values())
        return self._taken(rank, others, now) + promised >= places

    def _is_full(self, rank: float) -> bool:
        own = sum(not outranks(rank, each.rank) for each in self._running)
        return own >= self._own_places or len(self._running) >= 2 * self._own_places

    def _taken(self, rank: float, others: _Others, now: float) -> int:
        """Counts the places that a transfer has to wait for. Those of less urgent jobs are not among them."""
        moving = itertools.chain(self._moving(now), *(each.moving for each in others.values()))
        return sum(not outranks(rank, each) for each in moving if each < math.inf)

    def _begin(self, transfer: Transfer) -> None:
        transfer.began = transfer.moved_at = self._served_at = time.monotonic()
        if transfer.rank <= self._best[0] or transfer.began > self._best[1] + CONTESTED_S / 2:
            self._best = transfer.rank, transfer.began
        transfer.decided.set()
        self._running.append(transfer)

    def _moving(self, now: float) -> list[float]:
        heard = (each for each in self._running if now < each.moved_at + QUIET_S)
        return [each.rank for each in heard if now < each.began + TRICKLE_S * (1 + len(each.companions))]

    def _chunks(self, now: float) -> bytes:
        recent = (each for each in self._running if now < each.began + LONGEST_WAIT_S)
        return b"".join(key for each in recent for key in (each.key, *each.companions.values()))

    def _write(self, now: float, next_rank: float) -> None:
        moving, awaited = self._moving(now) + [math.inf] * LISTED, next(iter(self._following), b"")
        fields = now, *moving[:LISTED], self._chunks(now), awaited, next_rank, self._served_at, *self._best
        with contextlib.suppress(OSError):
            os.pwrite(self._descriptor, _ROW.pack(*fields), self._row * _ROW.size)

    def _wake(self, row: int) -> None:
        with contextlib.suppress(OSError):  # it is dead, or has not yet heard the last
            self._bell.sendto(b"!", self._name_of(row))

    def _woken(self) -> None:
        with contextlib.suppress(BlockingIOError):
            self._bell.recv(1)
        self._look_soon()

    def _reserve(self, row: int) -> bool:
        try:
            self._bell.bind(self._name_of(row))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            return False
        return True

    def _name_of(self, row: int) -> str:
        return f"\0kinmul-link-{xxh3_64_intdigest(bytes(self._file)):x}-{row}"


def _key(digest: str) -> bytes:
    return bytes.fromhex(digest[: 2 * _KEY])
