"""Writes columns as plink2 writes its reports: a # heading, tabs, and six significant digits."""

from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinmul.data.labels import refuse_control_characters
from kinmul.data.native import library
from kinmul.data.threads import in_order, threads_for

# Its columns by their headings: first labels, and then counts or finite floats, which may be NaN.
Report = dict[str, Sequence[str] | NDArray[Any]]

_LINES = 1 << 14  # that one thread writes at a time
_THREADS = 4  # more would wait for the interpreter's lock
_COUNT, _NOT_A_NUMBER = 1000, 1001  # in place of a power of ten
_NUMBER_BYTES = 21  # the most that one takes, with its tab


def text(report: Report) -> Iterator[bytes]:
    def some(first: int) -> bytes:
        parts = [column[first : first + _LINES] for column in report.values()]
        labels = [part for part in parts if not isinstance(part, np.ndarray)]
        return _lines(labels, [_decimal(part) for part in parts if isinstance(part, np.ndarray)])

    yield ("#" + "\t".join(report) + "\n").encode()
    firsts = range(0, len(next(iter(report.values()))), _LINES)
    yield from in_order(some, firsts, min(_THREADS, threads_for(1)))


def _decimal(values: NDArray[Any]) -> NDArray[np.int64]:
    """The digits, and the first one's power of ten. As in plink2, a tie within 5e-9 takes the even digit."""
    if values.dtype.kind == "i":
        return np.array([values, np.full(len(values), _COUNT)], np.int64)
    known = np.nan_to_num(values)
    power = np.floor(np.log10(np.abs(known) + (known == 0)))
    rest = np.maximum(-power - 200, 0)  # so that no factor overflows
    digits = np.rint(np.round(known * 10.0**rest * 10.0 ** (5 - power - rest), 8))
    carried = np.abs(digits) > 999_999
    digits[carried] /= 10
    return np.array([digits, np.where(np.isnan(values), _NOT_A_NUMBER, power + carried)], np.int64)


def _lines(labels: Sequence[Sequence[str]], numbers: Sequence[NDArray[np.int64]]) -> bytes:
    lines, joined = len(labels[0]), [("\t".join(column) + "\t").encode() for column in labels]
    if any(each.count(b"\t") != lines or b"\n" in each for each in joined):
        refuse_control_characters(*labels)
    if not library.usable():
        columns = [*labels, *(map(_number, *each.tolist()) for each in numbers)]
        return "".join("\t".join(fields) + "\n" for fields in zip(*columns, strict=True)).encode()
    letters, starts = np.frombuffer(b"".join(joined), np.uint8), np.array([0, *accumulate(map(len, joined))])
    digits, powers = (np.concatenate([each[row] for each in numbers]) for row in (0, 1))
    out = np.empty(len(letters) + _NUMBER_BYTES * len(digits), np.uint8)
    size = library.call("write_lines", letters, starts, len(labels), digits, powers, len(numbers), lines, out)
    return out[:size].tobytes()


def _number(digits: int, power: int) -> str:
    if power >= _COUNT:
        return str(digits) if power == _COUNT else "nan"
    if -4 <= power < 6:
        return f"{digits / 10 ** (5 - power):.6g}"
    return f"{digits / 10**5:.6g}e{power:+03d}"
