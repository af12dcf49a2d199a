"""Reading SeaweedFS's database of names, which says of each object which records hold its bytes."""

import contextlib
import gzip
import hashlib
import sqlite3
import zlib
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from posixpath import join
from typing import Any, NamedTuple

from google.protobuf.empty_pb2 import Empty  # type: ignore[import-untyped]
from google.protobuf.message import DecodeError  # type: ignore[import-untyped]
from google.protobuf.unknown_fields import UnknownFieldSet  # type: ignore[import-untyped]

# The numbers of fields in SeaweedFS's protocol buffers: of an entry, its attributes, a chunk and a file ID.
_IS_FOLDER, _CHUNKS, _ATTRIBUTES, _CONTENT = 2, 3, 4, 9
_FILE_SIZE = 1
_OFFSET, _CHUNK_SIZE, _FILE_ID = 2, 3, 7
_VOLUME, _KEY, _COOKIE = 1, 2, 3
_UNREADABLE = (ValueError, TypeError, LookupError, OSError, EOFError, zlib.error, DecodeError)


class Part(NamedTuple):
    offset: int
    size: int
    volume: int
    key: int
    cookie: int  # random, and repeated in the record


class Entry(NamedTuple):
    size: int
    content: bytes  # of an object that is small enough to need no record
    parts: list[Part]


@dataclass
class Names:
    entries: dict[str, Entry] = field(default_factory=dict)
    damage: set[str] = field(default_factory=set)  # if there is any, some entries may be lacking
    changes: int = 0  # the node counted them here, and again beside the volumes


def read(path: Path, bucket: str) -> Names:
    """A scan ends at a damaged page, so a second one then comes from the other end."""
    names = Names()
    for order in "dirhash, name", "dirhash DESC, name DESC":
        try:
            with contextlib.closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as database:
                database.text_factory = bytes
                [(names.changes,)] = database.execute("PRAGMA user_version")
                for row in database.execute(
                    f'SELECT dirhash, directory, name, meta FROM "{bucket}" ORDER BY {order}'
                ):
                    _add(names, *row)
            break
        except sqlite3.DatabaseError as error:
            names.damage.add(f"{path.name} cannot be read whole ({error})")
    return names


def _add(names: Names, dirhash: int, directory: bytes, name: bytes, meta: bytes) -> None:
    try:
        if dirhash != int.from_bytes(hashlib.md5(directory, usedforsecurity=False).digest()[:8], signed=True):
            raise ValueError
        if entry := _entry(meta):
            names.entries[join(directory, name).decode().removeprefix("/")] = entry
    except _UNREADABLE:
        names.damage.add(f"the row of {name!r} in {directory!r} is damaged")


def _entry(meta: bytes) -> Entry | None:
    """None for a folder."""
    entry = _fields(gzip.decompress(meta) if meta[:2] == b"\x1f\x8b" else meta)
    if any(entry[_IS_FOLDER]):
        return None
    content, parts = b"".join(entry[_CONTENT]), sorted(map(_part, entry[_CHUNKS]))
    size = len(content)
    for part in parts:
        if part.offset != size:
            raise ValueError
        size += part.size
    if size < sum(_fields(entry[_ATTRIBUTES][0])[_FILE_SIZE]):
        raise ValueError
    return Entry(size, content, parts)


def _part(message: bytes) -> Part:
    place = _fields((chunk := _fields(message))[_FILE_ID][0])
    return Part(*map(sum, [chunk[_OFFSET], chunk[_CHUNK_SIZE], place[_VOLUME], place[_KEY], place[_COOKIE]]))


def _fields(message: bytes) -> defaultdict[int, list[Any]]:
    """The values of a protocol buffer by their fields' numbers. A number that is 0 is left out."""
    fields: defaultdict[int, list[Any]] = defaultdict(list)
    for each in UnknownFieldSet(Empty.FromString(message)):
        fields[each.field_number].append(each.data)
    return fields
