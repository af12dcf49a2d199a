"""How a client learns that a derived chunk was made from what it chose.

Two machines agree on each chunk, but one coordinator tells both what to take. So they also agree on a
receipt, which is a hash of what they were asked for and of what they made. The client computes it from its
own choice.
"""

import msgspec
from blake3 import blake3

from kinmul.protocol.numbers import Numbers


def of_markers(parent: str, markers: int, columns: Numbers, swapped: Numbers) -> str:
    """What all chunks of a cohort share. `parent` is its parent's digest, and `markers` the parent's."""
    return _hash(parent, markers, columns.astype("<i8").tobytes(), swapped.astype("<i8").tobytes())


def receipt(markers: str, index: int, rows: Numbers, digest: str) -> str:
    """`markers` is from `of_markers`, and `digest` is that of the new chunk."""
    return _hash(markers, index, rows.astype("<i8").tobytes(), digest)


def _hash(*parts: str | int | bytes) -> str:
    return blake3(msgspec.msgpack.encode(parts)).hexdigest(16)
