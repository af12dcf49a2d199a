"""Finds the blocks of the ledger's tables and indexes that read as zeros, or are cut off.

PostgreSQL takes such a block for an unused one, so its rows vanish. It then puts new rows there, on every
replica, and the index gives those under the lost rows' keys.

An unused block differs from a lost one in that no index points into it.
"""

import collections
import functools
from collections.abc import Callable, Sequence
from pathlib import Path

from kinmul.bundled.postgres import blocks, wal
from kinmul.bundled.postgres.server import Server


def lost(server: Server, heap: str, indexes: Sequence[str]) -> set[tuple[str, int]]:
    """The file and number of each block that a table has lost. The first index is the witness of its rows."""
    searches = {index: functools.partial(_lost_branches, server.data / index) for index in indexes}
    searches[heap] = functools.partial(_lost_rows, server.data / heap, server.data / indexes[0])
    return {(file, block) for file, search in searches.items() for block in _unlogged(server, file, search)}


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


def _unlogged(server: Server, file: str, search: Callable[[], set[int]]) -> set[int]:
    """A block that has changed since the last checkpoint need not be in its file yet. The log has it."""
    if not search():
        return set()
    while True:
        checkpoint = server.last_checkpoint()
        found = search() - wal.changed_blocks(server, file, checkpoint)
        if found and wal.is_dropped(server, file, checkpoint):
            return set()
        if server.last_checkpoint() == checkpoint:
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
