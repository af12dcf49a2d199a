"""How a packed cohort is cut into chunks, and how its chunks and the whole are named."""

import struct
from collections.abc import Sequence

from blake3 import blake3

MAX_MARKERS = (2**31 - 1) // 4  # an entry is at most 4 · markers, and tables are int32
CHUNK_BYTES = 2 << 20
_HEADER = struct.Struct("<8sQQ")


def digest(data: bytes | bytearray | memoryview) -> str:
    return blake3(data).hexdigest()


def row_bytes(markers: int) -> int:
    return (markers + 3) // 4


def chunk_rows(markers: int) -> int:
    """Samples in every chunk but the last: a power of two that makes one or two megabytes."""
    fitting = min(4096, max(1, CHUNK_BYTES // row_bytes(markers)))
    return 1 << (fitting.bit_length() - 1)


def chunk_count(samples: int, markers: int) -> int:
    return -(-samples // chunk_rows(markers))


def chunk_bytes(samples: int, markers: int, index: int) -> int:
    rows = chunk_rows(markers)
    return min(rows, samples - index * rows) * row_bytes(markers)


def write_index(samples: int, markers: int, digests: Sequence[str]) -> bytes:
    """The list of a cohort's chunks."""
    return _HEADER.pack(b"kinmul01", samples, markers) + bytes.fromhex("".join(digests))


def cohort_digest(samples: int, markers: int, digests: Sequence[str]) -> str:
    """A cohort's content hash, which is also the name of its index."""
    return digest(write_index(samples, markers, digests))


def read_index(index: bytes | bytearray | memoryview) -> list[str]:
    return [index[at : at + 32].hex() for at in range(_HEADER.size, len(index), 32)]
