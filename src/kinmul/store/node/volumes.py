"""SeaweedFS's volumes on disk: needles appended to a `.dat` file, each followed by an entry in the `.idx`."""

import contextlib
import logging
import os
import struct
from pathlib import Path
from typing import Any, NamedTuple

from kinmul.store.node.labels import Label

log = logging.getLogger(__name__)

_SUPERBLOCK_BYTES = 8
_ENTRY = struct.Struct(">QIBi")  # number; offset in eights of bytes, low part and high; size
_HEADER = struct.Struct(">4xQI")  # cookie, number, size
_DATA_LENGTH = struct.Struct(">I")
_LABEL = struct.Struct("x256p")  # after the data: flags, and a length in one byte
_TRAILER_BYTES = 12  # checksum and time


class _Entry(NamedTuple):
    offset: int
    number: int
    size: int  # negative for a deletion, which appends an empty needle


def labels_in(index: Path) -> list[Label]:
    """Of the needles that are not deleted. What a compaction moves meanwhile may be left out."""
    with contextlib.suppress(FileNotFoundError), index.with_suffix(".dat").open("rb") as volume:
        latest = {entry.number: entry for entry in _entries(index)}
        found = (_label_at(volume.fileno(), entry.offset) for entry in latest.values() if entry.size > 0)
        return [label for label in found if label]
    return []


def cut_unconfirmed_write(index: Path) -> None:
    """For a volume that is not in use. A kill between a needle and its entry would leave it read-only for
    ever, and then nothing in it could be erased.

    Only one needle is cut, and only if it lies beyond all that the index leads to, where nobody can read it.
    """
    path = index.with_suffix(".dat")
    if not path.exists() or (index.with_suffix(".cpx").exists() and not index.with_suffix(".cpd").exists()):
        return  # halfway through a compaction's renames, the index belongs to another file
    with path.open("r+b") as volume:
        end, length = _indexed_end(volume.fileno(), index), path.stat().st_size
        if end is None or end >= length:
            return
        _, size = _read(volume.fileno(), _HEADER, end)
        if length - end <= _needle_bytes(size):
            volume.truncate(end)
            os.fsync(volume)
            log.info("cut an unconfirmed write of %d bytes off %s", length - end, path.name)


def _indexed_end(volume: int, index: Path) -> int | None:
    """None unless volume and index agree on the last needle."""
    if not (entries := _entries(index)):
        return _SUPERBLOCK_BYTES
    last = max(entries)
    size = max(0, last.size)
    agree = _read(volume, _HEADER, last.offset) == (last.number, size)
    return last.offset + _needle_bytes(size) if agree else None


def _needle_bytes(size: int) -> int:
    """The padding is one to eight bytes."""
    return (_HEADER.size + size + _TRAILER_BYTES) // 8 * 8 + 8


def _entries(index: Path) -> list[_Entry]:
    content = index.read_bytes()
    fields = _ENTRY.iter_unpack(content[: len(content) - len(content) % _ENTRY.size])
    return [_Entry(8 * (high << 32 | low), number, size) for number, low, high, size in fields]


def _label_at(volume: int, offset: int) -> Label | None:
    (length,) = _read(volume, _DATA_LENGTH, offset + _HEADER.size)
    (text,) = _read(volume, _LABEL, offset + _HEADER.size + _DATA_LENGTH.size + length)
    return Label.parse(text.decode(errors="replace"))


def _read(volume: int, shape: struct.Struct, at: int) -> tuple[Any, ...]:
    """Past the file's end there are zeros."""
    return shape.unpack(os.pread(volume, shape.size, at).ljust(shape.size, b"\0"))
