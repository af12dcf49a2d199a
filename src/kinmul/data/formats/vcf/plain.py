"""Decodes the usual records of VCF and BCF in bulk. It refuses nothing, and only marks the others."""

import re
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.calls import UNUSUAL, from_pairs, pack_pairs
from kinmul.data.chunks import row_bytes
from kinmul.data.labels import UNKNOWN_ALLELE, Marker
from kinmul.data.native import library

# The kind of a record is the largest allele in its calls, if that is 0 or 1, or else UNUSUAL or one of these.
DOSAGES = 2  # it has no GT, and its calls are its whole dosages
FRACTIONAL = 3
_CACHED_CALLS = 1 << 19  # that numpy decodes at a time
_WORTH_NUMPY = 4096  # bytes of a line's entries

Kinds = NDArray[np.uint8]


class Lines(NamedTuple):
    bounds: NDArray[np.int64]  # where each begins, and where the last ends
    labels: bytes  # the first five columns of every line, with a tab after each
    calls: Packed
    kinds: Kinds


def doubtful(markers: Sequence[Marker], kinds: Kinds) -> list[int]:
    """The rows whose calls cannot be taken as they were decoded."""
    return [
        row
        for row, (marker, kind) in enumerate(zip(markers, kinds.tolist(), strict=True))
        if kind > (marker.counted != UNKNOWN_ALLELE) or "," in marker.counted
    ]


def with_whole_variants(text: memoryview) -> memoryview:
    """Returns whole lines with 0/1 for each ./1 that begins an entry, and 1/0 for each 1/. likewise."""
    letters = np.frombuffer(text, np.uint8)
    ones = np.flatnonzero(letters[3:] == ord("1")) + 3
    for step in -1, 1:  # from the allele 1 towards the dot
        found = ones[letters.take(ones + 2 * step, mode="clip") == ord(".")]
        found = found[np.isin(letters[found + step], list(b"/|"))]
        dots = found[letters[found + min(0, 2 * step) - 1] == ord("\t")] + 2 * step
        if len(dots):
            letters = letters.copy()
            letters[dots] = ord("0")
    return letters.data


def decode_lines(text: memoryview, samples: int, *, hard_calls: bool) -> Lines:
    """Decodes text that is empty or ends in a line break."""
    if bytes(text[-1:]) not in (b"", b"\n"):
        raise ValueError("the last line has no end")
    if not library.usable():
        return _decode_even_lines(text, samples, hard_calls)
    letters = np.frombuffer(text, np.uint8)
    count = library.call("count_lines", letters, len(text))
    bounds, labels = np.zeros(count + 1, np.int64), np.empty(len(text) + 5 * count, np.uint8)
    calls, kinds = np.empty((count, row_bytes(samples)), np.uint8), np.empty(count, np.uint8)
    size = library.call("decode_lines", letters, len(text), samples, hard_calls, bounds, labels, calls, kinds)
    return Lines(bounds, labels[:size].tobytes(), calls, kinds)


def _decode_even_lines(text: memoryview, samples: int, hard_calls: bool) -> Lines:
    """Decodes the lines of which only GT matters, if every sample has two alleles of one character."""
    lines = bytes(text).split(b"\n")[:-1]
    labels, rows, entries = [], [], []
    for row, line in enumerate(lines):
        columns = line.removesuffix(b"\r").split(b"\t", 9)
        labels += columns[:5] if len(columns) == 10 else [b""] * 5
        if columns[9:] and columns[8].startswith(b"GT:") and (hard_calls or b"DS" not in columns[8]):
            columns[8:] = b"GT", _first_fields(columns[9], columns[8].count(b":"))
        if (
            columns[8:-1] == [b"GT"]
            and len(columns[9]) == 4 * samples - 1
            and not (line.startswith(b"#") or b"\0" in line)
        ):
            rows.append(row)
            entries += [columns[9], b"\t"]
    letters = np.frombuffer(b"".join(entries), "<u4").reshape(len(rows), samples)
    calls = np.empty((len(lines), row_bytes(samples)), np.uint8)
    kinds, step = np.full(len(lines), UNUSUAL, np.uint8), max(1, _CACHED_CALLS // samples)
    for top in range(0, len(rows), step):
        some = slice(top, top + step)
        first, sign, second, tab = ((letters[some] >> shift).astype(np.uint8) for shift in (0, 8, 16, 24))
        calls[rows[some]], found = pack_pairs(
            first - ord("0"), second - ord("0"), (ord(".") - ord("0")) % 256
        )
        fits = (((sign == ord("/")) | (sign == ord("|"))) & (tab == ord("\t"))).all(axis=1)
        kinds[rows[some]] = np.where(fits, found, UNUSUAL)
    bounds = np.array([0, *accumulate(len(line) + 1 for line in lines)])
    return Lines(bounds, b"\t".join([*labels, b""]), calls, kinds)


def _first_fields(entries: bytes, most_colons: int) -> bytes:
    """Cuts each entry down to its GT. If any is unusual, so is the result."""
    if len(entries) < _WORTH_NUMPY:
        return re.sub(rb"(?::[^\t:]*){1,%d}(?![^\t])" % most_colons, b"", entries)
    letters = np.frombuffer(b"\t" + entries + b"\t   ", np.uint8)
    starts = np.flatnonzero(letters == ord("\t"))[:-1] + 1
    fours = np.lib.stride_tricks.sliding_window_view(letters, 4)[starts]
    fours[fours[:, 3] == ord(":"), 3] = ord("\t")
    colons = np.add.reduceat(letters == ord(":"), starts, dtype=np.uint32)
    return fours.tobytes()[:-1] if colons.max() <= most_colons and fours[-1, 3] == ord("\t") else b""


def decode_bcf(data: bytearray, starts: Sequence[int], samples: int) -> tuple[Packed, Kinds]:
    """Decodes GT fields of two bytes a sample."""
    return from_pairs(np.frombuffer(data, np.uint8), np.array(starts, np.int64), samples, is_bcf=True)
