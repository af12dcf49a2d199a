"""Reads PostgreSQL's files. The layouts are those of its bufpage.h, itup.h, nbtree.h and checksum_impl.h."""

import contextlib
import functools
import itertools
import operator
import os
import struct
from collections.abc import Iterator
from pathlib import Path

Row = tuple[int, int]  # a block of the table, and a slot in it, counted from 1

BLOCK = 8192
BLANK = bytes(BLOCK)
_HEADER_WORDS = 6
_LEAF, _DELETED, _META, _HALF_DEAD = 1, 4, 8, 16
_NOT_ONE_ROW = _SEVERAL_ROWS = 0x2000
_FNV_PRIME = 16777619
_FIRST_SUMS = bytes.fromhex(
    "5B1F36E9 B8525960 02AB50AA 1DE66D2A 79FF467A 9BB9F8A3 217E7CD2 83E13D2C "
    "F8D4474F E39EB970 42C6AE16 993216FA 7B093B5D 98DAFF3C F718902A 0B1C9CDB "
    "E58F764B 187636BC 5D7B3BB1 E73DE7DE 92BEC979 CCA6C0B2 304A0979 85AA43D4 "
    "783125BB 6CA8EAA2 E407EAC6 4B5CFC3E 9FBF8C76 15CA20BE F2CA9FD3 959BD756 "
)


def is_intact(block: bytes, number: int) -> bool:
    """Whether it has its checksum: 32 hashes of every 32nd word, folded together with the block's number."""
    sums = list(struct.unpack(">32I", _FIRST_SUMS))
    for at, word in enumerate(memoryview(block[:8] + bytes(2) + block[10:] + bytes(256)).cast("I")):
        mixed = sums[at % 32] ^ word
        sums[at % 32] = (mixed * _FNV_PRIME ^ mixed >> 17) & 0xFFFFFFFF
    return functools.reduce(operator.xor, sums, number) % 0xFFFF + 1 == memoryview(block).cast("H")[4]


def of_file(file: Path) -> Iterator[bytes]:
    """After each GiB, a relation goes on in FILE.1, FILE.2 and so on."""
    later = (file.with_suffix(f".{number}") for number in itertools.count(1))
    for segment in (file, *itertools.takewhile(Path.exists, later)):
        with segment.open("rb", buffering=128 * BLOCK) as opened:
            while len(block := opened.read(BLOCK)) == BLOCK:
                yield block


def blank(file: Path, number: int) -> None:
    later, at = divmod(number * BLOCK, 1 << 30)
    with (file.with_suffix(f".{later}") if later else file).open("r+b") as opened:
        os.pwrite(opened.fileno(), BLANK, at)
        os.fsync(opened.fileno())


def slots(block: bytes) -> int:
    """How many rows or entries the block has places for. A blank one has none."""
    return max(0, memoryview(block).cast("H")[6] // 4 - _HEADER_WORDS)


def branches(block: bytes) -> Iterator[int]:
    """The blocks of an index to which this one leads: the root, its children, or the next in its row."""
    halves, words = memoryview(block).cast("H"), memoryview(block).cast("I")
    if halves[-2] & (_DELETED | _HALF_DEAD):
        return
    if following := words[_HEADER_WORDS + 2] if halves[-2] & _META else words[-3]:
        yield following
    if not halves[-2] & (_LEAF | _META):
        with contextlib.suppress(IndexError):  # it was read while it was being written
            for at in _starts(block)[1 if following else 0 :]:  # the first is then the bound of its keys
                yield halves[at] << 16 | halves[at + 1]


def entries(block: bytes) -> Iterator[tuple[bytes, Row]]:
    """The keys in this block of an index, each with its row."""
    halves = memoryview(block).cast("H")
    if halves[-2] & (_LEAF | _DELETED | _HALF_DEAD) != _LEAF:
        return
    with contextlib.suppress(IndexError):  # it was read while it was being written
        for at in _starts(block):
            if not halves[at + 3] & _NOT_ONE_ROW:
                key = block[2 * at + 8 : 2 * at + (halves[at + 3] & 0x1FFF)]
                yield key, (halves[at] << 16 | halves[at + 1], halves[at + 2])
            elif halves[at + 2] & _SEVERAL_ROWS:  # and otherwise it is the bound of the block's keys
                first = at + halves[at + 1] // 2
                for row in range(first, first + 3 * (halves[at + 2] & 0xFFF), 3):
                    yield (
                        block[2 * at + 8 : 2 * first],
                        (halves[row] << 16 | halves[row + 1], halves[row + 2]),
                    )


def _starts(block: bytes) -> list[int]:
    """Where each entry begins, counted in half words."""
    pointers = memoryview(block).cast("I")[_HEADER_WORDS : _HEADER_WORDS + slots(block)]
    return [(pointer & 0x7FFF) // 2 for pointer in pointers]
