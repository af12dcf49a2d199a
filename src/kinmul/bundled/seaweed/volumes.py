"""Holding a volume's index against the volume, and rebuilding it.

A volume (`.dat`) is a log of records, which SeaweedFS calls needles. Each has its key and size in front, and
an empty one deletes its key. The index (`.idx`) repeats those with their offsets, and has no checksums.
Compaction copies only what the index lists. `weed fix` would rebuild it, but stops at a rotted record.
"""

import bisect
import contextlib
import os
import shutil
import struct
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from pathlib import Path
from typing import NamedTuple

from kinmul import disks

_ALIGNMENT = 8  # offsets in the index count in these
_SUPERBLOCK_BYTES = 8
_HEADER = struct.Struct(">4xQiI")  # a cookie, the key, the body's size, and the size of the data in the body
_FRAME_BYTES = 16 + 4 + 8  # around a body: its header, a checksum and a time
_MOST_METADATA = 1 << 17  # in a body, beside the data
_ENTRY = struct.Struct(">QIBi")  # the key, the offset's four lower bytes and its fifth, and the size
_DELETED = -1
_SPARE_BYTES = 1 << 20


class Entry(NamedTuple):
    offset: int
    key: int
    size: int


def of(folder: Path) -> dict[int, Path]:
    """The volumes by their numbers."""
    return {int(path.stem.rpartition("_")[2]): path for path in folder.glob("*.dat")}


def indexed(volume: Path) -> set[int]:
    """The keys that can be read."""
    return set(_live(_index(volume)[0]))


def is_torn(volume: Path) -> bool:
    """Whether its index ends in part of an entry, as a full disk leaves it. SeaweedFS will not load it so."""
    return _index_bytes(volume) % _ENTRY.size > 0


def is_half_sorted(volume: Path) -> bool:
    """Whether a full disk cut short the sorted index of a read-only volume. SeaweedFS loads it anyway."""
    copy = volume.with_suffix(".sdx")
    return copy.exists() and _bytes(copy) // _ENTRY.size < len(indexed(volume))


def holds_records(volume: Path) -> bool:
    return _bytes(volume) > _SUPERBLOCK_BYTES


def room_for_indexes(folder: Path) -> bool:
    """To rebuild an index, and for the sorted copies that SeaweedFS makes when it loads read-only volumes."""
    return shutil.disk_usage(folder).free > _SPARE_BYTES + sum(map(_index_bytes, of(folder).values()))


def disagreements(volume: Path, is_named: Callable[[int], bool]) -> set[int]:
    """The keys about which the index is wrong. A write or a deletion that is under way is among them."""
    index, is_whole = _index(volume)
    listed, held = _live(index), _live(_records(volume, index, is_named))
    return {key for key, _ in listed.items() ^ held.items()} | (set() if is_whole else {0})


def rebuild(volume: Path, is_named: Callable[[int], bool]) -> None:
    """The volume server must be stopped."""
    draft = volume.with_suffix(".rebuilt")
    try:
        with draft.open("wb") as file:
            for offset, key, size in _records(volume, _index(volume)[0], is_named):
                high, low = divmod(offset // _ALIGNMENT, 1 << 32)
                file.write(_ENTRY.pack(key, low, high, size))
        disks.sync(draft)
        draft.replace(volume.with_suffix(".idx"))
    finally:
        draft.unlink(missing_ok=True)
    disks.sync(volume.parent)


def _index_bytes(volume: Path) -> int:
    return _bytes(volume.with_suffix(".idx"))


def _bytes(file: Path) -> int:
    with contextlib.suppress(FileNotFoundError):
        return file.stat().st_size
    return 0


def _index(volume: Path) -> tuple[list[Entry], bool]:
    """Its entries, and whether it is there and ends with a whole one."""
    try:
        content = volume.with_suffix(".idx").read_bytes()
    except FileNotFoundError:
        return [], False
    rest = len(content) % _ENTRY.size
    fields = _ENTRY.iter_unpack(content[: len(content) - rest])
    return [Entry((high << 32 | low) * _ALIGNMENT, key, size) for key, low, high, size in fields], not rest


def _live(entries: Iterable[Entry]) -> dict[int, Entry]:
    last = {entry.key: entry for entry in entries}
    return {key: entry for key, entry in last.items() if entry.size > 0}


def _records(volume: Path, index: list[Entry], is_named: Callable[[int], bool]) -> list[Entry]:
    """What the index should say. The volume can rot too, and there the index is believed."""
    with volume.open("rb", buffering=0) as file:
        end = os.fstat(file.fileno()).st_size
        read = cache(lambda at: _record(file.fileno(), at, end))
        # What the index and a header both say is certain, and nothing that only one of them says can undo it.
        certain = {entry.offset: entry for entry in index if read(entry.offset) == entry}
        listed = {entry.offset: entry for entry in index} | certain
        records = list(_walk(read, end, listed, sorted(certain)))
    written = {record.key for record in records if record.size > 0}
    held = {entry.key for entry in certain.values() if entry.size > 0}

    def settled(record: Entry) -> Entry | None:
        """If they differ about a record's key, the names tell which of the two has rotted."""
        if record.offset in certain:
            return record
        choices = [record, other := listed.get(record.offset, record)]
        deletes_nothing = record.size == other.size == _DELETED and record.key not in written
        if deletes_nothing or (other.key not in written and is_named(other.key)):
            choices.reverse()
        # Keys are consecutive, so a rotted one is often a neighbour's.
        return next((each for each in choices if not (each.key in held and is_named(each.key))), None)

    return [record for record in map(settled, records) if record]


def _walk(
    read: Callable[[int], Entry | None], end: int, listed: dict[int, Entry], certain: list[int]
) -> Iterator[Entry]:
    """From record to record by their sizes. It visits each of the `certain` offsets, whatever a size says."""

    def has_rotted_size(record: Entry) -> bool:
        after, following = _after(record), bisect.bisect_right(certain, record.offset)
        if following < len(certain) and certain[following] < after:
            return True
        if (other := listed.get(record.offset, record)).size == record.size:
            return False
        is_deletion = (other.key, other.size) == (record.key, _DELETED)
        return is_deletion or not (after >= end or after in listed or read(after))

    offsets, at, sound = sorted(listed), _SUPERBLOCK_BYTES, 0
    while at < end:
        if (record := read(at)) and not has_rotted_size(record):
            yield record
            sound, at = at, _after(record)
            continue
        # The size that led here may be what has rotted, so go on from the last record that was read.
        if (following := bisect.bisect_right(offsets, sound)) == len(offsets):
            break  # a crash has cut the last write short
        if offsets[following] == at:
            yield listed[at]
            sound = at
        at = offsets[following]


def _after(record: Entry) -> int:
    return record.offset + ((max(0, record.size) + _FRAME_BYTES) // _ALIGNMENT + 1) * _ALIGNMENT


def _record(descriptor: int, at: int, end: int) -> Entry | None:
    if len(header := os.pread(descriptor, _HEADER.size, at)) < _HEADER.size:
        return None
    key, size, data_size = _HEADER.unpack(header)
    if not key or at + size + _FRAME_BYTES > end:
        return None
    if size == data_size == 0:
        return Entry(at, key, _DELETED)
    return Entry(at, key, size) if 0 < size - data_size < _MOST_METADATA else None
