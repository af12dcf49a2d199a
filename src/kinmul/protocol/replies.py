"""The filter between the network and a decode: only this job's replies, once a point."""

from collections.abc import Sequence

import msgspec
import xxhash

Bytes = bytes | bytearray | memoryview

WHOLE = -1  # the tile of a systematic code's reply, which is a single piece


class Tag(msgspec.Struct, frozen=True):
    """Which piece some bytes are. The plan fixes the primes, and their order in the piece."""

    job: str
    plan: str  # the digest of the bytes that the owner sent, which workers of any version agree on
    epoch: int
    stripe: int
    tile: int  # or WHOLE
    point: int
    task: int


class Piece(msgspec.Struct, frozen=True):
    """The part of a reply that belongs to one tile, or a decoded tile."""

    tag: Tag
    checksum: int
    data: memoryview
    digest: str = ""  # of the stored tile, if it is one
    cpu_s: float = 0  # that it took
    # Its maker's word for the whole segment, which only the job's owner can test. The last piece has it.
    voucher: str = ""


def seal(tag: Tag, data: Bytes, digest: str = "", cpu_s: float = 0, voucher: str = "") -> Piece:
    return Piece(tag, xxhash.xxh3_64_intdigest(data), memoryview(data), digest, cpu_s, voucher)


def flaw(wanted: Tag, answer: Sequence[Piece], size: int | None) -> str | None:
    """What is wrong with a worker's answer to a request for one piece. A compressed one has no fixed size."""
    piece = answer[0]
    if len(answer) > 1:
        return f"sent a duplicate reply for point {wanted.point}"
    if mistagged := _mistagged(wanted, piece.tag):
        return mistagged
    if size not in (None, len(piece.data)):
        return f"sent a reply of {len(piece.data)} bytes, not {size}"
    if xxhash.xxh3_64_intdigest(piece.data) != piece.checksum:
        return "sent a reply that fails its checksum"
    return None


def _mistagged(wanted: Tag, got: Tag) -> str | None:
    if got == wanted:
        return None
    name = next(name for name in Tag.__struct_fields__ if getattr(got, name) != getattr(wanted, name))
    return f"sent a reply for {name} {getattr(got, name)}, not {getattr(wanted, name)}"
