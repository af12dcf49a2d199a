"""Fills the blocks of a table's draft, and knows which tile lies in each."""

import math
import shutil
import threading
from collections import Counter, deque
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple, Protocol, TypeVar

from kinmul.client.export.seals import Seals
from kinmul.client.tiles.download import Download, Tiles
from kinmul.client.tiles.stored import THREADED_TILE_BYTES
from kinmul.client.tiles.tiling import Bands, Tiling
from kinmul.client.transport.transfer import Progress
from kinmul.data.threads import in_order, threads_for

MOST_THREADS = 8
WAITING_BYTES = 256 << 20  # of tiles that wait in memory for their band of rows. More go to files
AHEAD_TILES = 96  # that are fetched before the draft looks again for whole bands

T = TypeVar("T")
Steps = Generator[None, None, None]  # each ends once a tile has been dealt with


class Writer(Protocol):
    """A file format. A *place* is the band of rows and the band of columns of one of the table's blocks.

    Several threads call `put`, `block_hash` and `stored` at once, for different places.
    """

    takes_whole_bands: bool  # one after another, and not single blocks in any order
    seals: Seals  # of the blocks in its file. The writer makes and discards both together

    def put(self, stored: bytes, places: Sequence[Bands]) -> list[str]:
        """Writes a tile to these places, its own or its mirror image's. Returns each block's hash."""

    def block_hash(self, place: Bands) -> str:
        """Returns the hash of whatever lies at this place."""

    def stored(self, place: Bands) -> bytes:
        """Returns a sound block in the form in which the service stores its tile."""

    def release(self, band: int) -> None:
        """Says that nothing more is to be done in this band of rows for now."""

    def finish(self, attributes: Mapping[str, Any]) -> None: ...

    def close(self) -> None: ...


class _Tile(NamedTuple):
    data: bytes  # empty if it did not come
    digest: str  # under which the service has listed it


class _Waiting:
    """Keeps tiles until their band of rows is written: those that came early, and mirrored ones of A·Aᵀ.

    It is only a cache. A tile that it cannot keep, or has lost, is fetched again.
    """

    def __init__(self, folder: Path, *, has_room: bool) -> None:
        self._folder, self._lock, self._bytes = folder, threading.Lock(), 0
        self.has_room = has_room  # on the disk, beside the draft
        self.tiles: dict[int, _Tile] = {}  # those in files are without their data

    def add(self, number: int, tile: _Tile) -> None:
        with self._lock:
            if self._bytes + len(tile.data) <= WAITING_BYTES:
                self.tiles[number] = tile
                self._bytes += len(tile.data)
            elif self.has_room:
                try:
                    (self._folder / str(number)).write_bytes(tile.data)
                    self.tiles[number] = tile._replace(data=b"")
                except OSError:  # such as a quota that has room only for the table
                    (self._folder / str(number)).unlink(missing_ok=True)
                    self.has_room = False

    def take(self, number: int) -> _Tile:
        with self._lock:
            tile = self.tiles.pop(number, _Tile(b"", ""))
            self._bytes -= len(tile.data)
            if tile.digest and not tile.data:
                with suppress(FileNotFoundError):  # a scratch folder may be cleaned during a job
                    tile = tile._replace(data=(self._folder / str(number)).read_bytes())
                    (self._folder / str(number)).unlink()
            return tile


class Blocks:
    def __init__(self, tiling: Tiling, writer: Writer, draft: Path) -> None:
        self.tiling, self.writer = tiling, writer
        self._seals = writer.seals
        self._tile_at = {place: tiling.locate(place)[0] for place in tiling.bands}  # row by row
        self._tiles = len(set(self._tile_at.values()))
        self._held: dict[Bands, str] = {}  # the digest of the tile at each place that is filled
        # The earlier draft may have been of another, larger table.
        self._unexamined = self._seals.earlier.keys() & self._tile_at.keys()
        # Stored tiles take about a third of the bytes that a running job's outline states, and at most
        # half of a done job's wait at once.
        has_room = shutil.disk_usage(draft.parent).free > tiling.outline.size_bytes // 2
        self._waiting = _Waiting(draft.parent, has_room=has_room)
        self._postponed: set[int] = set()  # tiles that did not come when they were asked for early
        tile_bytes = 4 * math.prod(tiling.tile_shape)
        self._threads = min(MOST_THREADS, threads_for(0)) if tile_bytes >= THREADED_TILE_BYTES else 0

    def show(self, progress: Progress | None) -> None:
        if progress:
            progress(self._tiles * len(self._held) // len(self._tile_at), self._tiles)

    def lacking(self, available: Collection[int] | None = None) -> list[Bands]:
        """Returns the empty places, row by row: all, or those that can be filled from these tiles."""
        empty = [place for place in self._tile_at if place not in self._held]
        if available is None:
            return empty
        available = set(available) - self._postponed
        if self.writer.takes_whole_bands:
            unready = {place[0] for place in empty if self._tile_at[place] not in available}
            return [place for place in empty if place[0] not in unready]
        return [place for place in empty if self._tile_at[place] in available]

    def drop_changed(self, download: Download) -> None:
        """Forgets each block whose tile has another digest now, as it may after being computed again."""
        final = download.digests(sorted({*self._numbers(self._held), *self._waiting.tiles}))
        self._held = {place: own for place, own in self._held.items() if own == final[self._tile_at[place]]}
        for number in [
            number for number, tile in self._waiting.tiles.items() if tile.digest != final[number]
        ]:
            self._waiting.take(number)

    def fill(self, places: Sequence[Bands], download: Download) -> Steps:
        """Fills these places, except those whose tile did not come early, or could not wait for its band."""

        def put(arrived: tuple[_Tile, Sequence[Bands]]) -> Sequence[Bands]:
            tile, own = arrived
            if tile.data:
                for place, block_hash in zip(own, self.writer.put(tile.data, own), strict=True):
                    self._seals.add(place, tile.digest, block_hash)
                    self._held[place] = tile.digest
            return own

        yield from self._recover([place for place in places if place in self._unexamined], download)
        empty = self._evenly([place for place in places if place not in self._held])
        yield from self._each(put, self._arriving(empty, download), empty)

    def fetch_ahead(self, available: Callable[[], Collection[int]], download: Download) -> Steps:
        """Fetches tiles for as long as no band of rows is whole, and keeps them until theirs is.

        A short job on many workers has no whole band until it has almost ended, and the link would be idle.
        It takes up tiles that become `available` meanwhile, so that its requests do not run dry.
        """
        known = {*self._numbers(self._unexamined), *self._waiting.tiles, *self._postponed}
        wanted = dict.fromkeys(self._tile_at[place] for place in self.lacking())

        def next_numbers() -> list[int]:
            if not self._waiting.has_room or self.lacking(committed := available()):
                return []
            numbers = [number for number in wanted if number in committed and number not in known]
            known.update(numbers[:AHEAD_TILES])
            return numbers[:AHEAD_TILES]

        tiles = download.tiles(chain.from_iterable(iter(next_numbers, [])), AHEAD_TILES)
        for number, tile in self._noting(tiles, download):
            if tile.data:
                self._waiting.add(number, tile)
            if not self._waiting.has_room:
                return
            yield

    def _evenly(self, places: list[Bands]) -> list[Bands]:
        """Orders the bands of rows so that those whose tiles wait here lie evenly among the others.

        The link would be idle while several such bands in a row are written.
        """
        rows = dict.fromkeys(row for row, _ in places)
        waiting = Counter(place[0] for place in places if self._tile_at[place] in self._waiting.tiles)
        left, total, surplus = deque(sorted(rows, key=waiting.__getitem__)), waiting.total(), 0
        turn: dict[int, int] = {}
        while left:
            row = left.pop() if surplus < 0 else left.popleft()
            surplus += waiting[row] * len(rows) - total
            turn[row] = len(turn)
        return sorted(places, key=lambda place: turn[place[0]])

    def _noting(self, tiles: Tiles, download: Download) -> Iterator[tuple[int, _Tile]]:
        for number, data in tiles:
            if not data:
                self._postponed.add(number)
            yield number, _Tile(data, download.listed[number])

    def _recover(self, places: Sequence[Bands], download: Download) -> Steps:
        """Keeps those of an earlier command's blocks that are right."""
        digests = download.digests(self._numbers(places))

        def examine(place: Bands) -> Sequence[Bands]:
            number, mirror = self._tile_at[place], (place[1], place[0])
            if self._seals.had(place, digests[number], self.writer.block_hash(place)):
                self._held[place] = digests[number]
                if self.tiling.outline.symmetric and mirror not in self._seals.earlier:
                    self._waiting.add(number, _Tile(self.writer.stored(place), digests[number]))
            self._unexamined.remove(place)
            return [place]

        yield from self._each(examine, places, places)

    def _each(
        self, work: Callable[[T], Sequence[Bands]], items: Iterable[T], places: Sequence[Bands]
    ) -> Steps:
        """Works on several threads, and releases each band of rows as soon as the work in it has ended."""
        left = Counter(row for row, _ in places)
        across = range(-(-self.tiling.shape[1] // self.tiling.tile_shape[1]))
        with closing(in_order(work, items, self._threads)) as results:
            for done in results:
                for row, _ in done:
                    left[row] -= 1
                    if left[row]:
                        continue
                    if self.writer.takes_whole_bands or all((row, each) in self._held for each in across):
                        self.writer.release(row)
                yield

    def _arriving(
        self, places: Sequence[Bands], download: Download
    ) -> Iterator[tuple[_Tile, Sequence[Bands]]]:
        """Yields each tile with its places. For whole bands, a tile with two places is yielded for each."""
        by_tile = self.tiling.places(places)
        unfetched = {number for number in by_tile if number not in self._waiting.tiles}
        fetched = self._noting(download.tiles([each for each in by_tile if each in unfetched]), download)
        served = set(self._held)
        for own in [[place] for place in places] if self.writer.takes_whole_bands else by_tile.values():
            number = self._tile_at[own[0]]
            if number in unfetched:
                unfetched.remove(number)
                came, tile = next(fetched)
                assert came == number
            else:
                tile = self._waiting.take(number)
            served.update(own)
            if self.tiling.outline.symmetric and tile.data and own[0][::-1] not in served:
                self._waiting.add(number, tile)
            yield tile, own

    def _numbers(self, places: Iterable[Bands]) -> list[int]:
        return sorted({self._tile_at[place] for place in places})
