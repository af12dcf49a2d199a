"""Orders any number of records by row and column, in bounded memory.

Runs of records are sorted and written to a scratch file. Each range of rows is then gathered from all runs,
and sorted again. journal/writing-in-bounded-memory.md has the alternatives and the measurements.
"""

import tempfile
from collections.abc import Iterable, Iterator
from io import BufferedRandom
from itertools import chain, islice, pairwise
from pathlib import Path
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from kinmul.client.tiles import records
from kinmul.data.threads import in_order, threads_for

RUN_BYTES = 8 << 20  # of records that are sorted at once
BLOCK_BYTES = 4096  # of a run, for each of which the first row is kept in memory
_COPIES = 4  # of a run that a thread holds while it sorts, with the keys

Records = NDArray[np.void]


class _Run(NamedTuple):
    start: int  # in the scratch file, in records
    length: int
    first_rows: NDArray[np.int32]  # of its blocks


def ordered(parts: Iterable[Records], folder: Path | None) -> Iterator[Records]:
    """Yields the records of some whole rows at a time, but only after it has taken all of `parts`.

    The scratch file lies in `folder`. It has no name, so it is gone however this process ends. Records that
    make one run need none, and without a folder all are sorted in memory.
    """
    runs = _runs(parts)
    first = list(islice(runs, 2) if folder else runs)
    if len(first) < 2 or not folder:
        yield from [_sorted(list(chain(*first)))] if first else []
        return
    dtype, threads = first[0][0].dtype, threads_for(_COPIES * RUN_BYTES)
    block, written, end = max(1, BLOCK_BYTES // dtype.itemsize), [], 0
    unnamed: object = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115  Windows gives a wrapper of the file
    with cast(BufferedRandom, unnamed) as scratch:
        for run in in_order(_sorted, chain((first.pop(0) for _ in range(2)), runs), threads):
            scratch.write(run.view(np.uint8).data)
            written.append(_Run(end, len(run), run["row"][::block].copy()))
            end += len(run)
        ranges = _ranges(written, max(1, RUN_BYTES // (block * dtype.itemsize)))
        gathered = ((rows, _gather(scratch, dtype, written, block, rows)) for rows in ranges)
        yield from in_order(lambda each: _within(*each), gathered, threads)


def _runs(parts: Iterable[Records]) -> Iterator[list[Records]]:
    """Groups the records into lists of `RUN_BYTES`."""
    run, room = list[Records](), RUN_BYTES
    for part in parts:
        while len(part):
            taken = max(1, room // part.itemsize)
            run.append(part[:taken])
            part, room = part[taken:], room - run[-1].nbytes
            if room < part.itemsize:
                yield run
                run, room = [], RUN_BYTES
    if run:
        yield run


def _sorted(parts: list[Records]) -> Records:
    if len(parts) == 1:
        return records.in_order(parts[0])
    opaque = np.dtype((np.void, parts[0].itemsize))  # or else numpy would copy them field by field
    return records.in_order(np.concatenate([each.view(opaque) for each in parts]).view(parts[0].dtype))


def _ranges(runs: list[_Run], blocks: int) -> Iterator[range]:
    """Ranges that cover all rows. About so many blocks begin in each, or more if it is a single row."""
    first_rows = np.sort(np.concatenate([run.first_rows for run in runs]))
    bounds = [*np.unique(first_rows[::blocks]).tolist(), np.iinfo(np.int32).max]
    return (range(*each) for each in pairwise(bounds))


def _gather(
    scratch: BufferedRandom, dtype: np.dtype[np.void], runs: list[_Run], block: int, rows: range
) -> Records:
    """Reads each run's blocks that begin among these rows, and the block before them, which may end there."""
    spans = []
    for run in runs:
        first, last = run.first_rows.searchsorted(np.array([rows.start, rows.stop], np.int32)).tolist()
        start, stop = max(0, first - 1) * block, min(last * block, run.length)
        spans.append((run.start + start, stop - start))
    found, at = np.empty(sum(length for _, length in spans), dtype), 0
    for start, length in spans:
        scratch.seek(start * dtype.itemsize)
        if scratch.readinto(found[at : at + length].view(np.uint8).data) < length * dtype.itemsize:
            raise OSError("a scratch file has lost its end")
        at += length
    return found


def _within(rows: range, found: Records) -> Records:
    found = records.in_order(found)
    start, stop = found["row"].searchsorted(np.array([rows.start, rows.stop], np.int32))
    return found[start:stop]
