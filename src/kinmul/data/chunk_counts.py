"""The two numbers that the service records of an uploaded chunk's genotypes."""

from typing import NamedTuple

import numpy as np

from kinmul.arithmetic import kernel
from kinmul.data import chunks
from kinmul.errors import Corrupt


class BadChunk(Exception):
    """It is not what the uploader said it was. The text continues "chunk 7 ..."."""


class Counts(NamedTuple):
    max_square_norm: int  # the largest Σ genotype² of a row
    missing: int  # calls


def count(packed: chunks.Bytes, markers: int, digest: str) -> Counts:
    """Counts, and then hashes again: the numbers are kept with the cohort, so they must be of these bytes."""
    width, filler = chunks.row_bytes(markers), -markers % 4
    rows = np.frombuffer(packed, np.uint8).reshape(-1, width)
    if filler and (rows[:, -1] >> (8 - 2 * filler) != 4**filler - 1).any():
        raise BadChunk("has rows whose last byte is not filled up with code 3")
    codes = kernel.count_codes(rows)
    if chunks.digest(packed) != digest:
        raise Corrupt("a chunk has changed in a machine's memory while it was counted")
    return Counts(int((codes[:, 1] + 4 * codes[:, 2]).max()), int(codes[:, 3].sum()) - filler * len(rows))
