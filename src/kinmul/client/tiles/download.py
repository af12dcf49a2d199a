"""Fetches a job's tiles in bundles, and checks all bytes against a coordinator's digests."""

import contextlib
import math
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, islice

from kinmul.client.tiles import manifests
from kinmul.client.tiles.manifests import LACKS_TILES, READS
from kinmul.client.transport import transfer
from kinmul.client.transport.service import ServiceConnection
from kinmul.client.transport.transfer import Progress, Transfer, Unreadable
from kinmul.data.threads import in_order
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.protocol import bundles, models

STREAMS = 16  # bundles under way
AHEAD = 16  # further bundles that may have come while one is late
LISTED_BYTES = 256 << 20  # about so many are signed at once, so that a slow link uses its URLs in time
LOOK_S = 2.0

Tiles = Generator[tuple[int, bytes], None, None]
Brought = list[tuple[int, bytes | None]]  # each part's number, and its bytes if they came and are sound


class OutOfTime(Exception):
    """The deadline of a read has passed."""


class Download:
    """One read of a result. It asks a coordinator afresh, which decides whether the user may still read.

    When its `tiles` or `segments` end, for whatever reason, so do all its requests.
    """

    def __init__(
        self,
        service: ServiceConnection,
        outline: models.Outline,
        *,
        early: bool = False,
        is_late: Callable[[], bool] = lambda: False,
    ) -> None:
        """An `early` read is of a running job. Its tiles are checked, but the done job may list others.
        A tile that its bundle does not bring then comes without bytes.

        The read raises `OutOfTime` soon after `is_late` has become true.
        """
        self._service, self._outline, self._job = service, outline, outline.job
        self._is_early, self._is_late, self._is_closed = early, is_late, False
        self._call = partial(service.call, look=self._look)
        self._transfer = Transfer(service, f"/jobs/{self._job}/urls", self._look)
        self.listed: dict[int, str] = {}  # the digest that each tile of `tiles` was checked against

    def close(self) -> None:
        self._is_closed = True

    def tiles(self, numbers: Iterable[int], most_listed: int = bundles.MOST_TILES) -> Tiles:
        """Each of these that is not empty, with its stored bytes, in this order.

        It takes up to `most_listed` numbers at a time, shortly before it requests their tiles.
        """
        step, rest = self._listed_at_once(manifests.tile_count(self._outline), most_listed), iter(numbers)
        batches = iter(lambda: list(islice(rest, step)), [])
        with contextlib.closing(self):
            yield from self._tiles_of(chain.from_iterable(self._list_tiles(each).bundles for each in batches))

    def segments(self, progress: Progress | None = None) -> Iterator[list[bytes]]:
        """All of the result's bytes, a few megabytes at a time. Each item is some tiles, end to end."""
        count, total = math.prod(self._outline.grid), manifests.tile_count(self._outline)
        step, found, done = self._listed_at_once(count, bundles.MOST_SPAN), [0], 0

        def listed(start: int) -> list[bundles.Signed]:
            listing = self._list(bundles.Asked(start=start, stop=min(start + step, count)))
            found.append(listing.tiles)
            return listing.bundles

        spans = in_order(listed, range(0, count, step), 2 if step == bundles.MOST_SPAN else 0, wait=False)
        with contextlib.closing(self):
            for brought in in_order(
                self._bring, chain.from_iterable(spans), STREAMS, wait=False, ahead=AHEAD
            ):
                yield (whole := [data for _, data in brought if data])
                done += sum(map(len, whole))
                for first in (number for number, data in brought if not data):
                    listing = self._list(bundles.Asked(start=first, stop=first + 1, by_tile=True))
                    for _, data in self._tiles_of(listing.bundles):
                        done += len(data)
                        yield [data]
                if progress:
                    progress(min(total - 1, total * done // max(1, self._outline.size_bytes)), total)
        if sum(found) != total:
            raise manifests.faulty(self._job, LACKS_TILES)
        if progress:
            progress(total, total)

    def digests(self, numbers: Sequence[int]) -> dict[int, str]:
        """Of those of these tiles that are not empty."""
        starts = range(0, len(numbers), bundles.MOST_TILES)
        listings = (self._list_tiles(list(numbers[at : at + bundles.MOST_TILES])) for at in starts)
        listed = chain.from_iterable(each.bundles for each in listings)
        return {number: digest for each in listed for number, digest in _parts(each)}

    def _listed_at_once(self, count: int, most: int) -> int:
        return max(STREAMS, min(most, count * LISTED_BYTES // max(1, self._outline.size_bytes)))

    def _look(self) -> None:
        if self._is_closed:
            raise InterruptedError(f"the read of job {self._job} has ended")
        if self._is_late():
            raise OutOfTime

    def _list_tiles(self, numbers: list[int]) -> bundles.Listing:
        try:
            return self._list(bundles.Asked(chunks=numbers, early=self._is_early))
        except Refused as refusal:
            if refusal.reason == "bad-input" and not self._is_early:
                manifests.fetch_whole(self._service, self._job)  # which says whether it should have the tile
            raise

    def _list(self, asked: bundles.Asked) -> bundles.Listing:
        for _ in range(READS):
            listing = self._call(bundles.Listing, "POST", f"/jobs/{self._job}/bundle-urls", asked)
            if self._is_sound(listing, asked):
                return listing
        raise manifests.faulty(self._job, LACKS_TILES)

    def _is_sound(self, listing: bundles.Listing, asked: bundles.Asked) -> bool:
        numbers = [number for each in listing.bundles for number in each.numbers]
        if not len(numbers) == sum(len(each.digests) for each in listing.bundles) == listing.parts:
            return False
        if not asked.chunks:
            return len(set(numbers)) == len(numbers) and (bool(numbers) or not asked.by_tile)
        listed = set(numbers if manifests.may_have_empty_tiles(self._outline) else asked.chunks)
        return numbers == [number for number in asked.chunks if number in listed]

    def _tiles_of(self, signed: Iterable[bundles.Signed]) -> Iterator[tuple[int, bytes]]:
        def complete(bundle: bundles.Signed) -> list[tuple[int, bytes]]:
            self.listed.update(_parts(bundle))
            parts = zip(self._bring(bundle), bundle.digests, strict=True)
            return [(number, data or self._alone(number, digest)) for (number, data), digest in parts]

        return chain.from_iterable(in_order(complete, signed, STREAMS, wait=False, ahead=AHEAD))

    def _bring(self, bundle: bundles.Signed) -> Brought:
        came = bundles.unpack(self._transfer.bundle(bundle.urls)) if bundle.urls else {}
        return [
            (number, came[number] if transfer.intact(came.get(number, b""), digest) else None)
            for number, digest in _parts(bundle)
        ]

    def _alone(self, number: int, digest: str) -> bytes:
        """A tile that its bundle did not bring. The service is told if it cannot be read."""
        if self._is_early:
            return b""
        job = self._job
        for _ in range(READS):
            try:
                return self._wait_for(number, digest)
            except Unreadable as fault:
                trouble = f"tile {number} of job {job}'s table {fault}"
            report = models.CorruptChunk(chunk=number)
            verdict = self._call(models.Verdict, "POST", f"/jobs/{job}/corrupt", report, work_s=8)
            if verdict.outcome != "intact":
                raise Corrupt(f"{trouble}; {verdict.message}")
            # A repair by another version of the compressor gives the same entries under a new digest.
            digest = self.digests([number]).get(number, digest)
        raise Corrupt(f"{trouble}, though the service reads it intact; a proxy or link may damage it")

    def _wait_for(self, number: int, digest: str) -> bytes:
        """Goes on past the timeout while lost tiles are being computed again, and once more after that."""
        was_repairing: bool | None = None  # unknown during the first try
        while True:
            try:
                return self._transfer.get(number, digest)
            except Unavailable:
                job = self._report()
                is_repairing = bool(job and job.repairing and not job.waiting_for)
                if was_repairing is None:  # a repair that has just ended has raised the epoch
                    was_repairing = bool(job and not job.repairing and job.epoch > 1)
                if not (is_repairing or was_repairing):
                    raise
                was_repairing = is_repairing

    def _report(self) -> models.JobInfo | None:
        with contextlib.suppress(Unavailable):
            return self._call(models.JobInfo, "GET", f"/jobs/{self._job}", timeout_s=LOOK_S)
        return None


def _parts(bundle: bundles.Signed) -> Iterator[tuple[int, str]]:
    return zip(bundle.numbers, bundle.digests, strict=True)
