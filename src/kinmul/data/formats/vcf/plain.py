"""Decodes the usual records of VCF and BCF in bulk. It refuses nothing, and only marks the others."""

from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.labels import UNKNOWN_ALLELE, Marker
from kinmul.data.packing import MISSING, pack

# The kind of a record is the largest allele in its calls, if that is 0 or 1, or else one of these.
DOSAGES = 2  # it has no GT, and its calls are its whole dosages
FRACTIONAL = 3
UNUSUAL = 4  # its calls were not decoded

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


def decode_lines(text: memoryview, samples: int, *, hard_calls: bool) -> Lines:
    """Decodes the lines that have only GT, with two alleles of one character for every sample."""
    lines = bytes(text).split(b"\n")[:-1]
    labels, rows, entries = [], [], []
    for row, line in enumerate(lines):
        columns = line.removesuffix(b"\r").split(b"\t", 9)
        labels += columns[:5] if len(columns) == 10 else [b""] * 5
        if (
            columns[8:-1] == [b"GT"]
            and len(columns[9]) == 4 * samples - 1
            and not (line.startswith(b"#") or b"\0" in line)
        ):
            rows.append(row)
            entries += [columns[9], b"\t"]
    letters = np.frombuffer(b"".join(entries), "<u4").reshape(len(rows), samples)
    first, sign, second, tab = ((letters >> shift).astype(np.uint8) for shift in (0, 8, 16, 24))
    calls = np.empty((len(lines), row_bytes(samples)), np.uint8)
    kinds = np.full(len(lines), UNUSUAL, np.uint8)
    calls[rows], found = _decode_pairs(first, second, ord("."), ord("0"))
    fits = (((sign == ord("/")) | (sign == ord("|"))) & (tab == ord("\t"))).all(axis=1)
    kinds[rows] = np.where(fits, found, UNUSUAL)
    bounds = np.array([0, *accumulate(len(line) + 1 for line in lines)])
    return Lines(bounds, b"\t".join([*labels, b""]), calls, kinds)


def decode_bcf(data: bytearray, starts: Sequence[int], samples: int) -> tuple[Packed, Kinds]:
    """Decodes GT fields of two bytes a sample. A byte is twice the allele's number from 1, plus the phase."""
    joined = b"".join(data[at : at + 2 * samples] for at in starts)
    alleles = np.frombuffer(joined, np.uint8).reshape(len(starts), samples, 2)
    return _decode_pairs(alleles[..., 0] >> 1, alleles[..., 1] >> 1, 0, 1)


def _decode_pairs(
    first: NDArray[np.integer], second: NDArray[np.integer], missing: int, zero: int
) -> tuple[Packed, Kinds]:
    ones = (first == zero + 1).view(np.uint8) + (second == zero + 1).view(np.uint8)
    absent = first == missing, second == missing
    known = (absent[0] | (first - zero < 2)) & (absent[1] | (second - zero < 2))
    kinds = np.where(known.all(axis=1), ones.any(axis=1), UNUSUAL).astype(np.uint8)
    return pack(ones | (absent[0] | absent[1]).view(np.uint8) * MISSING), kinds
