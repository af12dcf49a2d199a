"""The database of names, read row by row to see whether SeaweedFS may judge by it what is nameless.

SQLite has no checksums, and `volume.fsck` finds objects by walking from folder to folder. One flipped bit in
a folder's row hides all that is below it, although each object can still be read.
"""

import contextlib
import gzip
import hashlib
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from posixpath import join, split
from typing import Any

# The numbers of fields in SeaweedFS's protocol buffers: of an entry, its attributes, a chunk and a file ID.
_IS_FOLDER, _CHUNKS, _ATTRIBUTES, _CONTENT = 2, 3, 4, 9
_FILE_SIZE, _MODE = 1, 3
_CHUNK_SIZE, _FILE_ID = 3, 7
_VOLUME, _KEY = 1, 2
_FOLDER_MODE = 1 << 31
_FIXED_BYTES = {1: 8, 5: 4}  # by wire type


@dataclass
class Names:
    damage: str = ""  # if there is any, the rest is incomplete
    lost_folders: set[str] = field(default_factory=set)  # they have no row, but something lies in them
    needles: dict[tuple[int, int], str] = field(default_factory=dict)  # each (volume, key) with its object


def read(path: Path, bucket: str) -> Names:
    """As they were at one moment. Paths begin with a slash, which stands for the bucket."""
    names = Names()
    try:
        with contextlib.closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as database:
            database.execute("BEGIN")
            _read(database, bucket, names)
    except (sqlite3.DatabaseError, ValueError) as error:
        names.damage = str(error)[:300]
    return names


def _read(database: sqlite3.Connection, bucket: str, names: Names) -> None:
    if (verdict := database.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
        raise ValueError(" ".join(verdict.split()))
    above = dict(_entries(database, "filemeta", "WHERE directory IN ('/', '/buckets')"))
    if any(above.get(path, []) is not None for path in ("/buckets", f"/buckets/{bucket}")):
        raise ValueError("the bucket's own folder cannot be found")
    folders, needed = {"/"}, set()
    for path, needles in _entries(database, bucket):
        needed.add(split(path)[0])
        if needles is None:
            folders.add(path)
        names.needles |= dict.fromkeys(needles or (), path)
    names.lost_folders = needed - folders


def _entries(
    database: sqlite3.Connection, table: str, where: str = ""
) -> Iterator[tuple[str, list[tuple[int, int]] | None]]:
    """Each path with its needles, or with None if it is a folder."""
    before = None
    rows = database.execute(f'SELECT dirhash, name, directory, meta FROM "{table}" {where}')
    for dirhash, name, directory, meta in rows:
        try:
            digest = hashlib.md5(directory.encode(), usedforsecurity=False).digest()
            place = dirhash, name.encode()
            if dirhash != int.from_bytes(digest[:8], signed=True) or (before and place <= before):
                raise ValueError
            before, needles = place, _needles(meta)
        except (ValueError, TypeError, AttributeError, LookupError, OSError, EOFError, zlib.error):
            raise ValueError(f"the row of {name!r} in {directory!r} is damaged") from None
        yield join(directory, name), needles


def _needles(meta: bytes) -> list[tuple[int, int]] | None:
    entry = _fields(gzip.decompress(meta) if meta.startswith(b"\x1f\x8b") else meta)
    [attributes], chunks = map(_fields, entry[_ATTRIBUTES]), list(map(_fields, entry[_CHUNKS]))
    is_folder = bool(sum(attributes[_MODE]) & _FOLDER_MODE)
    if is_folder != any(entry[_IS_FOLDER]) or (is_folder and chunks):
        raise ValueError
    if is_folder:
        return None
    held = sum(sum(chunk[_CHUNK_SIZE]) for chunk in chunks) + sum(map(len, entry[_CONTENT]))
    if held < sum(attributes[_FILE_SIZE]):
        raise ValueError
    ids = [_fields(chunk[_FILE_ID][0]) for chunk in chunks]
    return [(each[_VOLUME][0], each[_KEY][0]) for each in ids]


def _fields(message: bytes) -> defaultdict[int, list[Any]]:
    """The values of a protocol buffer by their fields' numbers: integers, or else bytes."""
    fields: defaultdict[int, list[Any]] = defaultdict(list)
    at = 0
    while at < len(message):
        tag, at = _varint(message, at)
        if tag & 7 == 0:
            number, at = _varint(message, at)
            fields[tag >> 3].append(number)
            continue
        size, at = _varint(message, at) if tag & 7 == 2 else (_FIXED_BYTES[tag & 7], at)
        fields[tag >> 3].append(message[at : at + size])
        at += size
    if at > len(message):
        raise ValueError
    return fields


def _varint(message: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while message[at] & 0x80:
        value, shift, at = value | (message[at] & 0x7F) << shift, shift + 7, at + 1
    return value | message[at] << shift, at + 1
