"""Finds the segments that an old ledger takes for unarchived, though the store has them in a pack.

Only the ledger records a pack's name, and the workers drop their copies once it has. Each segment that is
found is stored under its own digest, where the archiver looks when no worker has it.
"""

import contextlib
from collections.abc import Iterator, Sequence

from kinmul.data.chunks import digest
from kinmul.errors import Corrupt
from kinmul.ledger import reconciling
from kinmul.store import keys
from kinmul.store.client import Store


async def unpack(connection: reconciling.Connection, store: Store) -> None:
    for table, segments, known_packs in reconciling.partly_archived(connection):
        known = {*known_packs, *(name for name, _ in segments)}
        for key in await store.keys(keys.table_tile(table, "")):
            if (name := keys.digest_of(key)) and name not in known:
                with contextlib.suppress(Corrupt):  # its segments are then computed again, if they can be
                    for segment in _parts(await store.get_checked(key, name), segments):
                        await store.put(keys.table_tile(table, digest(segment)), segment, check=True)


def _parts(pack: bytes, segments: Sequence[tuple[str, int]]) -> Iterator[bytes]:
    """Cuts the pack into segments, which are given by digest and size. Most follow each other in order."""
    start = position = misses = 0
    while start < len(pack) and misses < len(segments):
        name, size = segments[position % len(segments)]
        position, misses = position + 1, misses + 1
        if digest(part := pack[start : start + size]) == name:
            yield part
            start, misses = start + size, 0
