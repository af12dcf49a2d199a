"""Turns columns of names and numbers into tab-separated lines, on all cores."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.client.export import sorting
from kinmul.client.tiles.stored import Described
from kinmul.data.native import library
from kinmul.data.threads import in_order, threads_for

PART_BYTES = 4 << 20  # of text, at most, that one thread makes at a time
MOST_THREADS = 8  # more would wait for the interpreter's lock
_NUMBER_BYTES = 21  # the most that one takes, with its tab
_NAMES, _COUNTS = -1, 0  # kinds of column in reports.c. Any other is the digits of a float


class Names:
    """Texts without line breaks, from which lines choose by number."""

    def __init__(self, texts: Sequence[str]) -> None:
        self.texts, self.letters = texts, np.frombuffer(("\n".join(texts) + "\n").encode(), np.uint8)
        self.bounds = np.concatenate([[0], 1 + np.flatnonzero(self.letters == ord("\n"))]).astype(np.int64)
        self.longest = int(np.diff(self.bounds).max())
        assert len(self.bounds) == len(texts) + 1


class Column(NamedTuple):
    """Counts, unless they choose among `names`, or are floats to be written as by `%.{digits}g`."""

    values: NDArray[Any]
    names: Names | None = None
    digits: int = 0  # up to 10


def of_pairs(
    result: Described,
    parts: Iterable[NDArray[np.void]],
    columns: Callable[[NDArray[Any]], Sequence[Column]],
    folder: Path | None,
) -> Iterator[tuple[int, bytes]]:
    """Yields the lines of `of_records`, sorted, and each after the IDs of each record's "row" and "column".

    No other IDs are fetched. `folder` is that of `sorting.ordered`.
    """
    named = [np.zeros(samples, bool) for samples in result.shape]

    def noting(part: NDArray[np.void]) -> NDArray[np.void]:
        named[0][part["row"]] = named[1][part["column"]] = True
        return part

    runs = sorting.ordered(map(noting, parts), folder)
    first = list(islice(runs, 1))  # by then all records have passed
    _, *ids = result.id_columns(*(np.flatnonzero(side).tolist() for side in named))
    names = [Names(side or [""]) for side in ids]
    places = [side.cumsum(dtype=np.int32) - 1 for side in named]

    def all_columns(some: NDArray[Any]) -> list[Column]:
        who = [Column(places[side][some[field]], names[side]) for side, field in enumerate(("row", "column"))]
        return [*who, *columns(some)]

    yield from of_records(chain(first, runs), all_columns)


def of_records(
    runs: Iterable[NDArray[Any]], columns: Callable[[NDArray[Any]], Sequence[Column]]
) -> Iterator[tuple[int, bytes]]:
    """A line for each record, in parts, each with its number of lines."""

    def parts() -> Iterator[NDArray[Any]]:
        for run in runs:
            step = max(1, PART_BYTES // _line_bytes(columns(run[:0])))
            yield from (run[start : start + step] for start in range(0, len(run), step))

    threads = min(MOST_THREADS, threads_for(PART_BYTES))
    return in_order(lambda some: (len(some), text(columns(some))), parts(), threads)


def text(columns: Sequence[Column]) -> bytes:
    """A column whose values are a matrix stands for several of its kind."""
    lines = len(columns[0].values)
    if not lines:
        return b""
    values = [
        np.ascontiguousarray(each.values, "f8" if each.digits else "i8").reshape(lines, -1)
        for each in columns
    ]
    for each, numbers in zip(columns, values, strict=True):
        if each.names and not 0 <= numbers.min() <= numbers.max() < len(each.names.texts):
            raise IndexError("a record's sample is not among its table's")
    if not library.usable():
        fields = [
            _fields(each, some.tolist())
            for each, all_ in zip(columns, values, strict=True)
            for some in all_.T
        ]
        return "".join("\t".join(line) + "\n" for line in zip(*fields, strict=True)).encode()
    described = [
        (_NAMES, *given, each.names.letters.ctypes.data, each.names.bounds.ctypes.data)
        if each.names
        else (each.digits or _COUNTS, *given, 0, 0)
        for each, given in zip(columns, ((some.ctypes.data, some.shape[1]) for some in values), strict=True)
    ]
    out = np.empty(lines * _line_bytes(columns), np.uint8)
    size = library.call("write_records", np.array(described, np.int64).ravel(), len(columns), lines, out)
    return out[:size].tobytes()


def _line_bytes(columns: Sequence[Column]) -> int:
    widths = (
        (each.names.longest if each.names else _NUMBER_BYTES, each.values.shape[1:]) for each in columns
    )
    return sum(width * (several[0] if several else 1) for width, several in widths)


def _fields(column: Column, values: list[Any]) -> Iterator[str]:
    if column.names:
        return map(column.names.texts.__getitem__, values)
    return map(f"%.{column.digits}g".__mod__ if column.digits else str, values)
