"""How a packed cohort is cut into chunks, how its chunks and the whole are named, and how they travel."""

import contextlib
import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import zstandard
from blake3 import blake3

MAX_MARKERS = (2**31 - 1) // 4  # an entry is at most 4 · markers, and tables are int32
CHUNK_BYTES = 2 << 20
LONG_UPLOAD = 128  # chunks, from which workers fetch their rows for a job while the upload runs
LARGEST_CHUNK = (MAX_MARKERS + 3) // 4  # a single row of the most markers
_HEADER = struct.Struct("<8sQQ")
_RELATIVE = b"kmx1"  # begins a chunk whose rows are stored relative to a typical row
_RELATIVE_HEADER = struct.Struct("<4sI")  # with the bytes of a row
_VOTERS = 27  # rows that choose the typical one, by three rounds of two against one
_SAMPLE_BYTES = 1 << 15
# Compressing a chunk takes as long as sending it over 2.5 Gbit/s, and so does each expanding of it. Common
# variants would save a fifth, and rare ones 60%. See journal/uploads-through-gateways.md.
WORTHWHILE_SAVING = 0.4

Bytes = bytes | bytearray | memoryview


class Chunk(NamedTuple):
    packed: Bytes  # its digest is that of these bytes
    stored: Bytes  # as it travels and lies in the store: from `compress`, or the packed bytes themselves


def digest(data: Bytes) -> str:
    return blake3(data).hexdigest()


def compress(packed: Bytes, markers: int | None = None, least_saving: float = 0) -> Bytes:
    """Never larger than `packed`, and `packed` itself if a sample of it shrinks by under `least_saving`.

    zstd uses one code for all columns, so a marker at which most samples have a 2 costs as much as a rare
    genotype would. Given `markers`, rows are therefore stored as their XOR with a typical row, if a sample of
    them then compresses better. That saves a fifth where variants are rare.
    """
    # Short matches among genotypes are chance, and looking for them takes longer than all the rest.
    # Higher levels take longer and save nothing.
    settings = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=8)
    zstd = zstandard.ZstdCompressor(compression_params=settings).compress
    rows = np.frombuffer(packed, np.uint8).reshape(-1, row_bytes(markers) if markers else 1)
    sample = rows[-max(1, _SAMPLE_BYTES // rows.shape[1]) :, :_SAMPLE_BYTES]
    plain_bytes = relative_bytes = len(zstd(sample.tobytes()))
    typical = rows[:_VOTERS]
    if markers and len(rows) >= 2 * _VOTERS:
        while len(typical) > 1:
            a, b, c = np.split(typical, 3)
            typical = a & b | c & (a | b)
        relative_bytes = len(zstd((sample ^ typical[:, :_SAMPLE_BYTES]).tobytes()))
    if least_saving and min(plain_bytes, relative_bytes) > (1 - least_saving) * sample.size:
        return packed
    if relative_bytes < 0.95 * plain_bytes:
        relative = np.concatenate([typical, rows])
        relative[1:] ^= typical
        header = _RELATIVE_HEADER.pack(_RELATIVE, rows.shape[1])
        return min(packed, header + zstd(relative.ravel().data), key=len)
    return min(packed, zstd(packed), key=len)


def expand(stored: Bytes, wanted: str, most_bytes: int = LARGEST_CHUNK) -> Chunk | None:
    """The chunk with the digest `wanted`, or None.

    Packed genotypes may begin like a frame, so it is the digest that says which of the two this is.
    """
    if (packed := unpacked(stored, most_bytes)) is not None and digest(packed) == wanted:
        return Chunk(packed, stored)
    return Chunk(stored, stored) if digest(stored) == wanted else None


def unpacked(stored: Bytes, most_bytes: int) -> Bytes | None:
    """None unless `stored` is compressed. A frame must state its size, so that it can be refused."""
    with contextlib.suppress(zstandard.ZstdError, struct.error, ValueError):
        return (_from_relative if stored[: len(_RELATIVE)] == _RELATIVE else _from_frame)(stored, most_bytes)
    return None


def _from_frame(frame: Bytes, most_bytes: int) -> Bytes:
    if not 0 < zstandard.frame_content_size(frame) <= most_bytes:
        raise ValueError("the frame states no size, or too large a one")
    return zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)


def _from_relative(stored: Bytes, most_bytes: int) -> Bytes:
    """The frame holds the typical row, and then each row's XOR with it."""
    width = _RELATIVE_HEADER.unpack_from(stored)[1]
    frame = memoryview(stored)[_RELATIVE_HEADER.size :]
    rows = np.frombuffer(_from_frame(frame, most_bytes + min(width, most_bytes)), np.uint8).reshape(-1, width)
    packed = bytearray(rows[1:].size)
    np.bitwise_xor(rows[1:], rows[0], out=np.frombuffer(packed, np.uint8).reshape(-1, width))
    return packed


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


def index_bytes(samples: int, markers: int) -> int:
    return _HEADER.size + 32 * chunk_count(samples, markers)


def write_index(samples: int, markers: int, digests: Sequence[str]) -> bytes:
    """The list of a cohort's chunks."""
    return _HEADER.pack(b"kinmul01", samples, markers) + bytes.fromhex("".join(digests))


def cohort_digest(samples: int, markers: int, digests: Sequence[str]) -> str:
    """A cohort's content hash, which is also the name of its index."""
    return digest(write_index(samples, markers, digests))


def read_index(index: bytes | bytearray | memoryview, first_sample: int = 0) -> list[str]:
    """The digests of the chunks, from the one that has this sample on."""
    skipped = first_sample and first_sample // chunk_rows(_HEADER.unpack_from(index)[2])
    return [index[at : at + 32].hex() for at in range(_HEADER.size + 32 * skipped, len(index), 32)]


def begin_alike(index: Bytes, other: Bytes, count: int) -> bool:
    """Whether two indexes begin with so many equal chunks."""
    listed = slice(_HEADER.size, _HEADER.size + 32 * count)
    return bytes(index[listed]) == bytes(other[listed])
