"""How a client learns that a derived chunk, or a list of large entries, is what it asked for.

Two machines agree on each chunk, but one coordinator tells both what to take. So they also agree on a
receipt, which is a hash of what they were asked for and of what they made. The client computes it from its
own choice.
"""

import msgspec
from blake3 import blake3

from kinmul.protocol.numbers import Numbers


def of_markers(parent: str, markers: int, columns: Numbers, swapped: Numbers) -> str:
    """What all chunks of a cohort share. `parent` is its parent's digest, and `markers` the parent's.

    For a merge, `parent` is the digests of its two cohorts, one after the other.
    """
    return _hash(parent, markers, columns.astype("<i8").tobytes(), swapped.astype("<i8").tobytes())


def receipt(markers: str, index: int, rows: Numbers, digest: str) -> str:
    """`markers` is from `of_markers`, and `digest` is that of the new chunk."""
    return _hash(markers, index, rows.astype("<i8").tobytes(), digest)


def with_receipt(tile: str, minimum: int, place: tuple[int, int], entries: bytes) -> bytes:
    """A tile's large entries, followed by a hash of them and of what was asked. `tile` is its digest."""
    return entries + _hash(tile, minimum, *place, entries).encode()


def without_receipt(tile: str, minimum: int, place: tuple[int, int], answer: bytes) -> bytes | None:
    """None unless the answer is to this very question."""
    entries = answer[: -len(_hash())]
    return entries if with_receipt(tile, minimum, place, entries) == answer else None


def _hash(*parts: str | int | bytes) -> str:
    return blake3(msgspec.msgpack.encode(parts)).hexdigest(16)
