"""Reads the samples of large .bed files where they lie, so that an upload needs no scratch file to wait for.

A band is a few thousand samples, and costs one read for each marker. The next band is read while this one is
being sent, and a band is dropped once all its rows have been taken. journal/reading-near-the-floor.md has the
race against the scratch file.
"""

import os
import threading
import time
import weakref
from collections.abc import Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import accumulate, groupby
from pathlib import Path
from typing import cast

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import chunk_rows, row_bytes
from kinmul.data.formats.bed import Rows, read_calls
from kinmul.data.native import library
from kinmul.data.panel import RowReader, Slab, bad_file, slab_markers
from kinmul.data.rows import transposed
from kinmul.data.rows.transposed import Transposed
from kinmul.data.threads import in_order, reserve, threads_for
from kinmul.data.versions import Versions

BAND_BYTES, LARGEST_BAND_BYTES = 64 << 20, 512 << 20
MOST_BANDS = 128  # of files beyond 8 GiB, whose scratch file would be far harder to spare than that memory
LEAST_READ_BYTES = 512  # with less, the system calls cost more than a scratch file does
_GOOD_READ_BYTES = 1024  # which take as long to transpose as their system call does
SLOWEST_READ_S = 20e-6  # a read from the system's cache takes 1 µs, and one from a disk at least 50
_PROBES = 256  # reads that are timed
_UNDER_WAY_BYTES = 128 << 20  # the most that an upload's streams ask for at once
_THREADS = 8  # which read 1 GB/s. More only compete for the file and the interpreter with those that send


def suits(paths: Sequence[Path], samples: int, kept: int, *, read_once: bool) -> bool:
    """Whether these are .bed files that would need a scratch file, and of few enough markers.

    One reading of the rows can bear more waste than many, since it would also have to wait for that file.
    """
    if not (library.usable() and all(path.suffix == ".bed" for path in paths)):
        return False
    size = sum(path.stat().st_size for path in paths)
    markers = size // row_bytes(samples)
    if size * kept <= transposed.HELD_BYTES * samples:
        return False
    if read_once:
        return 2 * kept >= samples and 4 * _band_bytes(size, markers) >= LEAST_READ_BYTES * markers
    return kept == samples and _band_bytes(size) >= LEAST_READ_BYTES * markers


def _band_bytes(size: int, markers: int = 0) -> int:
    """Many markers get a band of up to twice the usual size, since each costs a read."""
    wide = min(markers * _GOOD_READ_BYTES, 2 * BAND_BYTES)
    return max(BAND_BYTES, wide, min(size // MOST_BANDS, LARGEST_BAND_BYTES))


def are_cached(paths: Sequence[Path]) -> bool:
    """Whether small reads from all over these files are as quick as those from the system's cache."""

    def is_quick(path: Path) -> bool:
        offsets = np.random.default_rng().integers(path.stat().st_size, size=_PROBES)
        began = time.perf_counter()
        read_calls(path, offsets, 1)
        return time.perf_counter() - began < _PROBES * SLOWEST_READ_S

    return all(is_quick(path) or is_quick(path) for path in paths)  # this thread may have waited for a core


def rows_of(paths: Sequence[Path], slabs: Iterable[Slab], kept: NDArray[np.int64]) -> "Bands | Transposed":
    """Goes through the slabs. If they have calls, that brings the files into the system's cache."""
    versions = Versions(paths)
    found = [(slab.place, slab.calls.size > 0) for slab in slabs if slab.place and slab.markers]
    if not found:
        return Transposed([], len(kept))
    bands, were_read = Bands([place for place, _ in found], kept, versions), found[0][1]
    return bands.copied() if were_read and not are_cached(paths) else bands


class _Band:
    """One band in memory, or on its way there."""

    def __init__(self, rows: Future[Packed], samples: int) -> None:
        self.rows = rows
        self.is_taken = np.zeros(samples, bool)  # for each row, whether a reader has asked for it


class Bands:
    def __init__(
        self, places: list[tuple[RowReader, NDArray[np.int64]]], kept: NDArray[np.int64], versions: Versions
    ) -> None:
        """`places` say in which file each marker is, and at which byte. `kept` are the samples to read."""
        self._readers = [each for reader, offsets in places for each in [reader] * len(offsets)]
        self._offsets = np.concatenate([offsets for _, offsets in places], dtype=np.int64)
        names = [os.fsencode(cast(Rows, reader).path) + b"\0" for reader, _ in places]
        self._paths = np.frombuffer(b"".join(names), np.uint8)
        starts = np.array(list(accumulate(map(len, names[:-1]), initial=0)), np.int64)
        self._files = starts.repeat(
            [len(offsets) for _, offsets in places]
        )  # each marker's place in `_paths`
        self.samples, self.markers = len(kept), len(self._readers)
        self._kept, self._versions = kept.astype(np.int64), versions
        step = max(4, chunk_rows(self.markers))
        width = row_bytes(self.markers)
        self._height = step * max(1, _band_bytes(self.samples * width, self.markers) // (step * width))
        self._bands: dict[int, _Band] = {}  # by their first samples, in the order in which they were begun
        # The rows under way can begin inside one band and end inside another, and one more is read ahead.
        # Only a reader that skips rows reaches this limit.
        self._most_bands = 3 + _UNDER_WAY_BYTES // (self._height * width)
        self._spare: list[memoryview] = []
        self._lock = threading.Lock()

    def copied(self) -> Transposed:
        listed = int(self._kept[-1]) + 1
        slabs = (self._read(markers, 0, listed) for markers in self._groups(slab_markers(row_bytes(listed))))
        return Transposed(slabs, listed, None if listed == self.samples else self._kept)

    def packed(self, lo: int, hi: int) -> Packed:
        parts = [np.empty((0, row_bytes(self.markers)), np.uint8)]
        for top in range(lo - lo % self._height, hi, self._height):
            wanted = slice(max(0, lo - top), hi - top)
            parts.append(self._take(top, wanted).result()[wanted])
        return np.concatenate(parts)  # a copy, so that a chunk that is slow to send holds no whole band

    def _take(self, top: int, wanted: slice) -> Future[Packed]:
        """Returns the band that begins at sample `top`, and notes that these of its rows were asked for.

        The streams of an upload come in any order. So a band is kept until its last row is taken. The next is
        started once, when an eighth of this one is taken: by then the band before has given up its memory.
        """
        with self._lock:
            band = self._begin(top)
            before = np.count_nonzero(band.is_taken)
            band.is_taken[wanted] = True
            is_due = before <= self._height // 8 < np.count_nonzero(band.is_taken)
            if is_due and top + self._height < self.samples:
                self._begin(top + self._height)
            if band.is_taken.all():
                del self._bands[top]
            while len(self._bands) > self._most_bands:
                del self._bands[next(iter(self._bands))]
            return band.rows

    def _begin(self, top: int) -> _Band:
        """Starts to load a band, unless it is here."""
        if top not in self._bands:
            loader = ThreadPoolExecutor(1, thread_name_prefix="kinmul-band")
            self._bands[top] = _Band(loader.submit(self._load, top), min(self._height, self.samples - top))
            loader.shutdown(wait=False)
        return self._bands[top]

    def _load(self, top: int) -> Packed:
        """Reads the band of samples that begins at `top`.

        Each thread makes one long call. Threads that make many short ones end up sharing one core.
        """
        band, kept = self._memory()[: self.samples - top], self._kept[top : top + self._height]
        first = int(kept[0]) // 4 * 4

        def fill(markers: range) -> None:
            some, out = slice(markers.start, markers.stop), band[:, markers.start // 4 :]
            places = self._paths, self._files[some], self._offsets[some] + first // 4, len(markers)
            if error := library.call("read_band", *places, kept - first, len(band), out):
                self._versions.refuse_change()
                why = os.strerror(error) if error > 0 else "it is cut short"
                raise bad_file(cast(Rows, self._readers[markers.start]).path, f"cannot be read ({why})")

        threads = min(_THREADS, threads_for(128 * (int(kept[-1]) - first)))
        list(in_order(fill, self._groups(256 * -(-self.markers // (256 * threads))), threads))
        self._versions.refuse_change()
        return band

    def _memory(self) -> Packed:
        """Room for a band. It is used again once nothing refers to the band, since fresh memory is slow."""
        try:
            memory = self._spare.pop()
        except IndexError:
            memory = reserve(self._height * row_bytes(self.markers)).data
        band = np.frombuffer(memory, np.uint8)  # every view of it has it as its base
        weakref.finalize(band, self._spare.append, memory)
        return band.reshape(self._height, -1)

    def _groups(self, step: int) -> list[range]:
        return [range(first, min(first + step, self.markers)) for first in range(0, self.markers, step)]

    def _read(self, markers: range, top: int, samples: int) -> Packed:
        parts, first = [], markers.start
        for reader, run in groupby(self._readers[markers.start : markers.stop]):
            offsets = self._offsets[first : (first := first + len(list(run)))]
            parts.append(reader(offsets, top, samples))
        return parts[0] if len(parts) == 1 else np.concatenate(parts)
