"""What an analysis of several steps is, and how its answer is stored.

To add one, subclass `Analysis` in a file of its own, and list it in `Kind` and in `analyses/kinds.py`.
"""

from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from typing import ClassVar, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.interface import Reducer
from kinmul.arithmetic.thin.dense import Vectors
from kinmul.arithmetic.thin.step import Over, Plane, Step, Sums
from kinmul.data import packing
from kinmul.errors import KinmulError

T = TypeVar("T")

TILE_BYTES = 4 << 20  # at most, roughly
DIGITS = 16  # of base 4, in a float32


@dataclass(frozen=True)
class MatrixStep:
    """Multiplies by the relationship matrix of these samples, which the pool computes once and keeps.

    Its sums are (1, vectors, samples), in units of 1 / `scale`.
    """

    samples: NDArray[np.intp]  # in order
    frequencies: Vectors  # folded
    vectors: Vectors
    scale: float


@dataclass(frozen=True)
class Begin:
    """Has a step multiplied while the analysis goes on. A later `Collect` gets its product."""

    step: Step | MatrixStep


class Collect:
    """Waits for the product of the earliest step that was begun and has not been collected."""


@dataclass(frozen=True)
class Read:
    """Has the leader read these genotypes itself, and give them, packed, to each of `works` on its cores."""

    samples: NDArray[np.intp]  # in order
    markers: range  # from a multiple of four
    works: Sequence[Callable[[NDArray[np.uint8]], None]]


Order: TypeAlias = Step | MatrixStep | Begin | Collect | Read
Steps: TypeAlias = Generator[Order, Sums, T]
NOTHING: Sums = np.zeros((0, 0, 0), np.int64)  # what `Begin` and `Read` are sent


class NoAnswer(KinmulError):
    """The analysis cannot answer for these genotypes, so no other worker would do better."""


@dataclass(frozen=True)
class Genotypes:
    """What an analysis knows of its cohort before its first step."""

    samples: int
    markers: int
    has_missing: bool


@dataclass(frozen=True)
class Answer:
    """Three tables of float32 with equally many columns.

    Tile t has the whole summary, then the rows of its samples, and then the t-th part of the markers' rows.
    """

    summary: Vectors
    by_sample: Vectors
    by_marker: Vectors

    def tile(self, number: int, height: int) -> Vectors:
        """`height` is that of a tile, in samples."""
        step = -(-len(self.by_marker) // -(-len(self.by_sample) // height))
        own = self.by_sample[number * height :][:height], self.by_marker[number * step :][:step]
        return np.ascontiguousarray(np.concatenate([self.summary, *own]), "<f4")  # whatever their order

    @classmethod
    def of_tiles(cls, tiles: list[Vectors], summary: int, samples: int, height: int) -> "Answer":
        """`summary` is the number of its rows."""
        ends = [summary + min(height, samples - number * height) for number in range(len(tiles))]
        by_sample = np.concatenate([tile[summary:end] for tile, end in zip(tiles, ends, strict=True)])
        by_marker = np.concatenate([tile[end:] for tile, end in zip(tiles, ends, strict=True)])
        return cls(tiles[0][:summary], by_sample, by_marker)


class Analysis(Reducer, frozen=True):
    """A job of several steps on cohort A. Its B is A too, unless it `takes_numbers`."""

    takes_numbers: ClassVar[bool] = False  # some for each marker, as `as_codes` makes a cohort of them
    summary_rows: ClassVar[int] = 0
    answers_by_marker: ClassVar[bool] = False

    def describe_steps(self, error_bound_log2: int) -> str:
        """For a methods section."""
        return (
            "In each step a thin matrix was rounded to 24-bit integers and multiplied by the genotypes "
            "exactly. Two workers verified every product by Freivalds' test, which a wrong one passes with "
            f"probability below 2^{error_bound_log2}, and agreed on every bit of the result."
        )

    def describe_missing_calls_of(self, samples: int) -> str:
        """For a methods section, if a cohort of this size has any."""
        return self.describe_missing_calls()

    @property
    def answer_columns(self) -> int:
        raise NotImplementedError

    def planes(self, over: Over, *, has_missing: bool) -> tuple[Plane, ...]:
        """All that its steps of this kind multiply."""
        raise NotImplementedError

    def steps(self, genotypes: Genotypes, numbers: Vectors | None) -> Steps[Answer]:
        """Raises `NoAnswer` if there is none."""
        raise NotImplementedError

    def usual_products(self) -> tuple[int, int]:
        """For the forecast: how many steps it usually takes, and of how many columns."""
        raise NotImplementedError

    def working_bytes(self, samples: int, markers: int) -> int:
        """The memory that it takes beside its products."""
        raise NotImplementedError

    def bytes_for_missing_calls(self, samples: int, markers: int) -> int:
        """The memory that it takes beside `working_bytes` if the cohort has any."""
        return 0

    def matrix_size(self, samples: int) -> int:
        """The samples of its `MatrixStep`s, at most, or 0 if it takes none."""
        return 0

    def expected_answer_bytes(self, samples: int, markers: int) -> int:
        return 4 * self.answer_columns * (self.summary_rows + samples + markers * self.answers_by_marker)

    def tile_height(self, samples: int, markers: int) -> int:
        return -(-samples // -(-self.expected_answer_bytes(samples, markers) // TILE_BYTES))

    def is_symmetric(self, *, same_genotypes: bool) -> bool:
        return False


def as_codes(numbers: Vectors) -> NDArray[np.uint8]:
    """(rows, markers) numbers as a cohort of 16 times as many samples, so that they are stored like one.

    Sample 16·r + d has digit d, in base 4 and from the lowest, of the bits of each float32 in row r.
    """
    bits = np.ascontiguousarray(numbers, np.float32).view(np.uint32)
    digits = bits[:, None] >> 2 * np.arange(DIGITS, dtype=np.uint32)[:, None] & 3
    return digits.astype(np.uint8).reshape(-1, numbers.shape[1])


def from_packed_codes(packed: NDArray[np.uint8], markers: int) -> Vectors:
    bits = np.zeros((len(packed) // DIGITS, markers), np.uint32)
    for digit in range(DIGITS):
        bits |= packing.unpack(packed[digit::DIGITS], markers).astype(np.uint32) << 2 * digit
    return bits.view(np.float32)
