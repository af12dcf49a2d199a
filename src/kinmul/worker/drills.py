"""Faults on purpose. With KINMUL_DRILL set, a worker spoils its own work, for anyone to see it caught."""

import os

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.scheduling.replies import Piece, seal

DRILLS = (
    "stale-epoch",
    "wrong-point",
    "duplicate",
    "truncate",
    "miscompute",
    "misdecode",  # a bit of a decoded chunk flips before it is hashed
    "misstore",  # and after
    "misjudge",  # every check fails
)


class Drill:
    def __init__(self) -> None:
        self.name = os.environ.get("KINMUL_DRILL", "")
        if self.name and self.name not in DRILLS:
            raise ValueError(f"KINMUL_DRILL is {self.name!r}, but must be one of {', '.join(DRILLS)}")

    def residues(self, piece: NDArray, prime: int) -> NDArray:
        if self.name == "miscompute":
            piece = piece.copy()
            piece[0, 0] = (int(piece[0, 0]) + 1) % prime
        return piece

    def answer(self, piece: Piece) -> list[Piece]:
        tag = piece.tag
        if self.name == "stale-epoch":
            return [seal(msgspec.structs.replace(tag, epoch=tag.epoch - 1), piece.data)]
        if self.name == "wrong-point":
            return [seal(msgspec.structs.replace(tag, point=tag.point ^ 1), piece.data)]
        if self.name == "truncate":
            return [seal(tag, piece.data[:-1])]
        return [piece, piece] if self.name == "duplicate" else [piece]

    def decoded(self, entries: NDArray[np.int32]) -> NDArray[np.int32]:
        if self.name == "misdecode":
            entries[0, 0] ^= 1
        return entries

    def stored(self, data: bytes) -> bytes:
        return data[:-1] + bytes([data[-1] ^ 1]) if self.name == "misstore" else data

    def verdict(self, passed: bool) -> bool:
        return passed and self.name != "misjudge"
