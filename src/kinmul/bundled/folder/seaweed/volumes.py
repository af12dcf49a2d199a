"""Reading SeaweedFS's volumes.

A volume (`.dat`) is a log of records. Each has its key and size in front and a CRC behind, and an empty one
deletes its key. The index (`.idx`) has no checksums, so it serves only to find the way past a rotted record.
"""

import contextlib
import gzip
import os
import struct
import zlib
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from kinmul.bundled.folder.seaweed.names import Part

_ALIGNMENT = 8  # offsets in the index count in these
_SUPERBLOCK_BYTES = 8
_HEADER = struct.Struct(">IQiI")  # a cookie, the key, the body's size, and the size of the data in the body
_BODY_AT, _FRAME_BYTES = 16, 16 + 4 + 8  # around a body: its header, a CRC and a time
_MOST_METADATA = 1 << 17  # in a body, beside the data
_ENTRY = struct.Struct(">8xIB4x")  # of the index: the offset's four lower bytes, and its fifth
_COMPRESSED = 1  # a bit of the byte that follows the data


class _Record(NamedTuple):
    offset: int
    cookie: int
    key: int
    size: int
    data_size: int


class Volume:
    def __init__(self, path: Path) -> None:
        self.path, self.number = path, int(path.stem.rpartition("_")[2])
        self._records: defaultdict[int, list[_Record]] = defaultdict(list)  # by key, oldest first
        for record in sorted(_walk(path)):
            self._records[record.key].append(record)

    def live_keys(self) -> set[int]:
        return {key for key, records in self._records.items() if records[-1].size}

    def deleted_keys(self) -> set[int]:
        return self._records.keys() - self.live_keys()

    def read(self, part: Part) -> bytes | None:
        """None unless a record has the part's key, cookie and size, and passes its CRC."""
        for record in reversed(self._records.get(part.key, [])):
            data = self._data(record) if record.cookie == part.cookie else None
            if data is not None and len(data) == part.size:
                return data
        return None

    def erase(self, keys: set[int]) -> None:
        """Overwrites their data. It spares a record that fails its CRC, whose size may be wrong."""
        with self.path.open("r+b", buffering=0) as file:
            for record in (record for key in keys for record in self._records.get(key, [])):
                if self._data(record):
                    os.pwrite(file.fileno(), bytes(record.data_size), record.offset + _HEADER.size)
            os.fsync(file.fileno())

    def _data(self, record: _Record) -> bytes | None:
        with contextlib.suppress(OSError, EOFError, zlib.error), self.path.open("rb") as file:
            file.seek(record.offset + _HEADER.size)
            data, flags = file.read(record.data_size), file.read(1)[0]
            file.seek(record.offset + _BODY_AT + record.size)
            if record.size and int.from_bytes(file.read(4)) == google_crc32c.value(data):
                return gzip.decompress(data) if flags & _COMPRESSED else data
        return None


def of(folder: Path) -> dict[int, Volume]:
    """The bucket's volumes by their numbers. Those with a bare number hold SeaweedFS's own log."""
    return {volume.number: volume for volume in map(Volume, folder.glob("*_*.dat"))}


def _walk(path: Path) -> list[_Record]:
    """Goes from record to record by their sizes, from the first one and from each that the index lists."""
    index, found = b"", {}
    with contextlib.suppress(OSError):
        index = path.with_suffix(".idx").read_bytes()
    listed = _ENTRY.iter_unpack(index[: len(index) - len(index) % _ENTRY.size])
    with path.open("rb", buffering=0) as file:
        end = os.fstat(file.fileno()).st_size
        for at in _SUPERBLOCK_BYTES, *((high << 32 | low) * _ALIGNMENT for low, high in listed):
            while at not in found and (record := _record(file.fileno(), at, end)):
                found[at] = record
                at += ((record.size + _FRAME_BYTES) // _ALIGNMENT + 1) * _ALIGNMENT
    return list(found.values())


def _record(descriptor: int, at: int, end: int) -> _Record | None:
    try:
        record = _Record(at, *_HEADER.unpack(os.pread(descriptor, _HEADER.size, at)))
    except (OSError, struct.error):
        return None
    plausible = record.size == record.data_size == 0 or 0 < record.size - record.data_size < _MOST_METADATA
    return record if plausible and record.key and at + record.size + _FRAME_BYTES <= end else None
