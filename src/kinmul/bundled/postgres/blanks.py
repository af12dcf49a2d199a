"""Finds the blocks of the ledger's tables and indexes that read as zeros, or are cut off.

PostgreSQL takes such a block for an unused one, so its rows vanish. It then puts new rows there, on every
replica, and the index gives those under the lost rows' keys.

An unused block differs from a lost one in that no index points into it.
"""

import collections
import contextlib
import functools
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from kinmul.bundled.postgres import blocks, wal
from kinmul.bundled.postgres.server import Server


def lost(server: Server, tables: Sequence[Sequence[str]]) -> set[tuple[str, int]]:
    """The file and number of each block that these tables have lost.

    Each is given by its name, its file and those of its indexes. The first index is the witness of its rows.
    A block that has changed since the last checkpoint need not be in its file yet, since the log has it. A
    failover waits for this search, so the log is read once for all files.
    """
    searches: dict[str, Callable[[], set[int]]] = {}
    for _, heap, *indexes in tables:
        searches |= {index: functools.partial(_lost_branches, server.data / index) for index in indexes}
        searches[heap] = functools.partial(_lost_rows, server.data / heap, server.data / indexes[0])
    while suspects := {file for file, _ in _absent(searches)}:
        searches, checkpoint = {file: searches[file] for file in suspects}, server.last_checkpoint()
        found = _absent(searches)
        for changed in wal.changed_blocks(server, suspects, checkpoint):
            found.discard(changed)
            if not found:  # the rest of a busy ledger's log can take minutes to read
                return set()
        dropped = {file for file in {file for file, _ in found} if wal.is_dropped(server, file, checkpoint)}
        if server.last_checkpoint() == checkpoint:
            return {(file, block) for file, block in found if file not in dropped}
    return set()


def absent_files(server: Server, tables: Sequence[Sequence[str]]) -> set[str]:
    """Those that are gone, and the indexes that are empty. Even a new index has a block."""
    absent = set()
    for _, heap, *indexes in tables:
        for file in heap, *indexes:
            try:
                if not (server.data / file).stat().st_size and file != heap:
                    absent.add(file)
            except FileNotFoundError:
                absent.add(file)
    return absent


def _absent(searches: Mapping[str, Callable[[], set[int]]]) -> set[tuple[str, int]]:
    found: set[tuple[str, int]] = set()
    for file, search in searches.items():
        with contextlib.suppress(FileNotFoundError):  # `absent_files` tells a dropped table from a loss
            found |= {(file, block) for block in search()}
    return found


def _lost_branches(index: Path) -> set[int]:
    """The blank blocks of an index to which another of its blocks leads."""
    written = {number for number, block in enumerate(blocks.of_file(index)) if block != blocks.BLANK}
    absent = {0} - written if index.stat().st_size else set()  # an index that was dropped is left empty
    for number, block in enumerate(blocks.of_file(index)):
        if (more := set(blocks.branches(block)) - written - absent) and blocks.is_intact(block, number):
            absent |= more
    return absent


def _lost_rows(heap: Path, index: Path) -> set[int]:
    """The table's blocks that lack a row of the index, also if they have been filled with new rows since.

    A power cut may have torn a block of the index, which then points anywhere until the log mends it.
    """
    slots = [blocks.slots(block) for block in blocks.of_file(heap)]
    taken = [0] * len(slots)  # a bit for each slot
    absent: set[int] = set()
    taken_twice: set[blocks.Row] = set()
    for number, block in enumerate(blocks.of_file(index)):
        more = set()
        for _, (home, slot) in blocks.entries(block):
            if home >= len(slots) or slot > slots[home]:
                more.add(home)
            elif taken[home] >> slot & 1:
                taken_twice.add((home, slot))
            else:
                taken[home] |= 1 << slot
        if more - absent and blocks.is_intact(block, number):
            absent |= more
    return absent | _with_two_keys(index, taken_twice)


def _with_two_keys(index: Path, rows: set[blocks.Row]) -> set[int]:
    """The blocks of those rows that have two keys. One key is seen twice if its entry has just moved."""
    keys = collections.defaultdict(set)
    for number, block in enumerate(blocks.of_file(index)) if rows else ():
        found = [(key, row) for key, row in blocks.entries(block) if row in rows]
        for key, row in found if found and blocks.is_intact(block, number) else ():
            keys[row].add(key)
    return {home for (home, _), of_row in keys.items() if len(of_row) > 1}
