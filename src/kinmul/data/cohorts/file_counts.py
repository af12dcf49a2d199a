"""Counts the calls of .bed and .pgen files marker by marker, so that nothing is transposed or copied."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import product
from pathlib import Path

import numpy as np

from kinmul.arithmetic.kernel import Packed
from kinmul.data import tallies
from kinmul.data.chunks import row_bytes
from kinmul.data.cohorts.view import Numbers
from kinmul.data.packing import MISSING, count_by_sample, pack
from kinmul.data.panel import SLAB_BYTES, RowReader, Slab
from kinmul.data.threads import in_order, threads_for
from kinmul.data.versions import Versions

_UNKNOWN = -1
# One thread tallies a stripe of samples over a run of markers, which it reads a few at a time.
_STRIPE, _RUN, _READ = 1 << 16, 2040, 255


class FileCounts:
    def __init__(self, paths: Sequence[Path], slabs: Iterable[Slab], samples: int, rows: Numbers) -> None:
        """Goes through the slabs, which checks the files, and counts them over `rows` on the way."""
        self._versions, counter = Versions(paths), _Counter(samples, rows)
        # A row of a .pgen file can only be read whole.
        self._stripe = _STRIPE if all(path.suffix == ".bed" for path in paths) else max(_STRIPE, samples)
        numbers: dict[RowReader, int] = {}
        parts = [np.empty((0, 6), np.int64)]  # for each marker: its file's number, its place, its counts
        for place, counts in in_order(lambda slab: (slab.place, counter(slab.calls)), slabs, _threads()):
            assert place
            files = np.full(len(counts), numbers.setdefault(place[0], len(numbers)))
            parts.append(np.column_stack([files, place[1], counts]))
        self._readers, self._samples, found = list(numbers), samples, np.concatenate(parts)
        self._files, self._offsets, self.markers = found[:, 0], found[:, 1], len(found)
        self._counts = {rows.tobytes(): found[:, 2:]}

    def count_codes(self, rows: Numbers, columns: Numbers) -> Numbers:
        counts = self._counts.setdefault(rows.tobytes(), np.full((self.markers, 4), _UNKNOWN))
        if len(unknown := columns[counts[columns, 0] == _UNKNOWN]):
            counter, step = _Counter(self._samples, rows), 1 + SLAB_BYTES // row_bytes(self._samples)

            def count(markers: Numbers) -> Numbers:
                return counter(self._read(markers, 0, self._samples))

            counts[unknown] = np.concatenate(list(in_order(count, self._runs(unknown, step), _threads())))
            self._versions.refuse_change()
        return counts[columns]

    def tally(self, rows: Numbers, weights: tallies.Weights) -> Numbers:
        stripe, step = self._stripe, min(_READ, 1 + 2 * _READ * _STRIPE // self._stripe)

        def tally_part(part: tuple[tuple[int, Numbers], int]) -> tuple[int, int, tallies.Tally]:
            (number, run), top = part
            found = np.zeros((min(stripe, self._samples - top), 3), np.int64)
            for markers in self._runs(run, step):
                tallies.add_columns(self._read(markers, top, len(found)), weights[number, markers], found)
            return number, top, found

        runs = [
            (number, run)
            for number, each in enumerate(weights)
            for run in self._runs(np.flatnonzero(each != tallies.SKIPPED), _RUN)
        ]
        tops = (np.flatnonzero(np.bincount(rows // stripe)) * stripe).tolist()
        total = np.zeros((len(weights), self._samples, 3), np.int64)
        for number, top, found in in_order(
            tally_part, product(runs, tops), threads_for(2 * step * row_bytes(stripe) + 24 * stripe)
        ):
            total[number, top : top + stripe] += found
        self._versions.refuse_change()
        return total[:, rows]

    def _runs(self, markers: Numbers, most: int) -> Iterator[Numbers]:
        """The same markers in lists of up to `most`, each from one file."""
        for run in np.split(markers, np.flatnonzero(np.diff(self._files[markers])) + 1):
            yield from (run[first : first + most] for first in range(0, len(run), most))

    def _read(self, markers: Numbers, top: int, samples: int) -> Packed:
        return self._readers[int(self._files[markers[0]])](self._offsets[markers], top, samples)


class _Counter:
    """Counts each marker's codes over some samples. It overwrites the others' calls with missing ones."""

    def __init__(self, samples: int, rows: Numbers) -> None:
        others = np.full((1, samples), MISSING, np.uint8)
        others[0, rows] = 0
        self._samples, self._others, self._mask = samples, samples - len(rows), pack(others)[0]

    def __call__(self, calls: Packed) -> Numbers:
        first = 0 if self._others else -1  # the last byte may have filler
        calls[:, first:] |= self._mask[first:]
        counts = count_by_sample(calls, self._samples)
        counts[:, MISSING] -= self._others
        return counts


def _threads() -> int:
    return threads_for(2 * SLAB_BYTES)
