"""The two numbers that the service records of an uploaded chunk's genotypes."""

import contextlib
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
    """Counts, and only then hashes: the numbers are kept with the cohort, so they must be of these bytes."""
    width, filler = chunks.row_bytes(markers), -markers % 4
    rows = np.frombuffer(packed, np.uint8).reshape(-1, width)
    is_filled = not filler or (rows[:, -1] >> (8 - 2 * filler) == 4**filler - 1).all()
    codes = kernel.count_codes(rows)
    if chunks.digest(packed) != digest:
        raise Corrupt("a chunk has changed in a machine's memory while it was counted")
    if not is_filled:
        raise BadChunk("has rows whose last byte is not filled up with code 3")
    return Counts(int((codes[:, 1] + 4 * codes[:, 2]).max()), int(codes[:, 3].sum()) - filler * len(rows))


def examine(body: chunks.Bytes, size: int, markers: int, digest: str) -> tuple[chunks.Chunk, Counts]:
    """Expands and counts a chunk that has just arrived. One hash tests both its journey and the count."""
    for packed in chunks.unpacked(body, size), body:  # genotypes may begin like a frame
        if packed is not None and len(packed) == size:
            with contextlib.suppress(Corrupt):
                return chunks.Chunk(packed, body), count(packed, markers, digest)
    raise BadChunk(f"is not {size:,} bytes that match its hash, nor a frame of those")
