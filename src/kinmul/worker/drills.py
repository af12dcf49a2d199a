"""Faults on purpose. With KINMUL_DRILL set, a worker spoils its own work, for anyone to see it caught.

KINMUL_HOLD names a folder. While that has a file named after a kind of task, such as `multiply` or `check`,
the worker starts no task of that kind. It goes on answering, so a fault can be made to strike in mid-job.
"""

import asyncio
import os
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Entries, Residues
from kinmul.protocol.replies import Piece, seal
from kinmul.protocol.tasks import Check, Task

HOLD_POLL_S = 0.2

DRILLS = (
    "stale-epoch",
    "wrong-point",
    "duplicate",
    "truncate",
    "miscompute",
    "misdecode",  # a bit of a finished tile flips before it is hashed
    "misstore",  # and after
    "misreduce",  # a bit of what a reducer returns flips, whether this worker makes the tile or checks it
    "misjudge",  # every check fails
    "misread",  # some input rows are read wrongly, in products and checks alike
    "mishear",  # every reply that it fetches is damaged on arrival
)


class Drill:
    def __init__(self) -> None:
        # A drill shows that a faulty worker is caught, and a hold stops a job at a known step. Neither has a
        # gain to measure. They are off since they spoil or stall work. Set them only in tests and fault
        # drills. See journal/testing-the-promises-from-outside.md.
        self.name = os.environ.get("KINMUL_DRILL", "")
        self._holds = os.environ.get("KINMUL_HOLD", "")
        if self.name and self.name not in DRILLS:
            raise ValueError(f"KINMUL_DRILL is {self.name!r}, but must be one of {', '.join(DRILLS)}")

    async def wait_while_held(self, task: Task) -> None:
        """The file `later-checks` holds every check but that of the segment with the table's first tile."""
        names = [type(task).__name__.lower()]
        if isinstance(task, Check) and task.tile > 0:
            names.append("later-checks")
        while self._holds and any(Path(self._holds, name).exists() for name in names):
            await asyncio.sleep(HOLD_POLL_S)

    async def wait_while_held_at(self, step: int) -> None:
        """In a job of several steps, `multiply` holds them all, and a file such as `step-9` only that one."""
        while self._holds and any(Path(self._holds, name).exists() for name in ("multiply", f"step-{step}")):
            await asyncio.sleep(HOLD_POLL_S)

    @property
    def misreads(self) -> bool:
        return self.name == "misread"

    def read(self, packed: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """An input chunk. Misread, every seventh row has genotype 0 wherever it should have 1."""
        if self.misreads:
            packed = packed.copy()
            rows = packed[::7]
            rows ^= rows & ~(rows >> 1) & 0b01010101
        return packed

    def residues(self, piece: Residues, prime: int) -> Residues:
        if self.name == "miscompute":
            piece = piece.copy()
            piece[0, 0] = (int(piece[0, 0]) + 1) % prime
        return piece

    def answer(self, piece: Piece) -> list[Piece]:
        tag = piece.tag
        if self.name == "stale-epoch":
            return [replace(piece, tag=replace(tag, epoch=tag.epoch - 1))]
        if self.name == "wrong-point":
            return [replace(piece, tag=replace(tag, point=tag.point ^ 1))]
        if self.name == "truncate":
            return [seal(tag, piece.data[:-1], piece.digest)]
        return [piece, piece] if self.name == "duplicate" else [piece]

    def heard(self, answer: Sequence[Piece]) -> Sequence[Piece]:
        if self.name == "mishear":
            return [replace(piece, checksum=piece.checksum ^ 1) for piece in answer]
        return answer

    def product(self, entries: Entries) -> Entries:
        if self.name == "miscompute":
            entries[0, 0] += 1
        return entries

    def decoded(self, entries: Entries) -> Entries:
        if self.name == "misdecode":
            entries[0, 0] ^= 1
        return entries

    def reduced(self, laid_out: NDArray[np.generic]) -> NDArray[np.generic]:
        if self.name == "misreduce":
            laid_out.view(np.uint8).flat[-4] ^= 1
        return laid_out

    def stored(self, data: bytes) -> bytes:
        return data[:-1] + bytes([data[-1] ^ 1]) if self.name == "misstore" else data

    def verdict(self, passed: bool) -> bool:
        return passed and self.name != "misjudge"
