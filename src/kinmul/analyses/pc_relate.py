"""PC-Relate (Conomos et al. 2016): kinship beyond what two samples' ancestries explain.

    kinship = Σ r₁r₂ / Σ d₁d₂

`arithmetic/thin/residuals.py` defines the residuals r and the deviations d, from the job's model of ancestry.
The coded product only screens the pairs, by `pc_relate_screen.py`. A tile's `recounted` has a line for each
pair that is left: its row and column, KING's five counts, and the two sums.
"""

import math
from collections.abc import Sequence
from typing import ClassVar, Literal, Self

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses import storage
from kinmul.analyses.grm import RELATIONSHIP
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.kinship import CALLS, PAIR, KinshipReducer, doubted
from kinmul.arithmetic.kernel.operand import CENTRED, GenotypeCoding

ALL_PAIRS, SECOND_SCREEN = 40, 12  # so many plain products take as long as these

ADJUSTED_PAIR = np.dtype([*PAIR.descr, ("kinship", "<f8")])
PAIRS_OF = {"kinship": PAIR, "pc-relate": ADJUSTED_PAIR}  # the records of each kind of job that has pairs
# Tiles on the diagonal end in their samples' part of the model, so that a result can be verified by itself.
# Number 0 says whether the sample trained, and the others are its components.
SCORE = np.dtype([("row", "<i4"), ("column", "<i4"), ("value", "<f4")])
# A matrix's tile may end in the entries that are `doubted`, since its records lack KING's counts.
DOUBTED = np.dtype([("row", "<i4"), ("column", "<i4")])


class PcRelate(KinshipReducer, frozen=True, tag="pc-relate"):
    components: int = 0
    groups: int | UnsetType = UNSET  # so many of those, at the end, are groups of `steps/unfitted.py`

    has_diagonal: ClassVar[bool] = False
    is_pairwise = False
    quantity = "PC-Relate kinship coefficients (Conomos et al. 2016)"

    @property
    def least_kinship(self) -> float:
        """Pairs are screened only if this is positive."""
        return self.minimum or 0

    def recount_price(self, markers: int, missing_share: float) -> float:
        """Strangers scatter by 0.5 / √markers, and the first screen adds 0.7 of the share missing."""
        room = self.least_kinship - 1 / math.sqrt(markers)
        return ALL_PAIRS if room <= 0 else SECOND_SCREEN * (room < 0.7 * missing_share)

    def criterion(self) -> None:
        """KING's does not hold for this kinship."""

    def codings(self, *, has_missing: bool) -> Sequence[tuple[GenotypeCoding, GenotypeCoding]]:
        return [(CENTRED, CENTRED)]

    def reduce(self, tile: ExactTile) -> NDArray[np.void]:
        """ADJUSTED_PAIR records, in order. A minimum drops the pairs for which no marker counts."""
        return self._pairs_of(tile)

    def _pairs_of(self, tile: ExactTile) -> NDArray[np.void]:
        assert tile.recounted is not None
        values = _quotients(tile.recounted)
        kept = slice(None) if self.minimum is None else values >= self.least_kinship
        pairs = np.empty(len(values := values[kept]), ADJUSTED_PAIR)
        for name, column in zip(PAIR.names or (), tile.recounted.T, strict=False):
            pairs[name] = column[kept]
        pairs["row"] += tile.rows.start
        pairs["column"] += tile.columns.start
        pairs["kinship"] = values
        return pairs

    def laid_out(self, tile: ExactTile) -> NDArray[np.generic]:
        lists = self._lists(tile)
        while len(lists) > 1 and not len(lists[-1]):
            lists.pop()
        return np.concatenate(list(map(storage.lay_out, lists)))

    def _lists(self, tile: ExactTile) -> list[NDArray[np.void]]:
        """Its records, CALLS and SCOREs."""
        records = self.reduce(tile)
        calls = self._calls(tile, records) if self.lists_calls is True else np.empty(0, CALLS)
        scores = np.empty(0 if tile.scores is None else tile.scores.size, SCORE)
        if tile.scores is not None:
            rows, scores["column"] = np.indices(tile.scores.shape).reshape(2, -1)
            scores["row"], scores["value"] = rows + tile.rows.start, tile.scores.ravel()
        return [records, calls, scores]

    def expected_bytes(self, rows: int, columns: int) -> int:
        return super().expected_bytes(rows, columns) * (2 if self.minimum is None else 1)

    def describe_reduction(self) -> str:
        kept = "" if self.minimum is None else f" Pairs under {self.minimum:g} were dropped."
        count = self.components - (self.groups or 0)
        components = f"{count} principal component{'s' * (count != 1)}"
        lacked = ", or if nearly all training samples of its ancestry lacked the marker" * bool(self.groups)
        return (
            f"Each sample's own allele frequencies were predicted from {components}, and a marker did not "
            f"count for it if that frequency was within 0.01 of 0 or 1{lacked}. "
            "The product only screened the pairs, with a bound that loses none. For the others, two workers "
            "independently summed residuals and deviations that were rounded to 2^-19, and agreed bit for "
            f"bit.{kept}"
        )


class PcRelateMatrix(PcRelate, frozen=True, tag="pc-relate-grm"):
    """Twice the kinship, as a sparse relationship matrix."""

    method: Literal["pc-relate"] = "pc-relate"
    lists_doubted: bool | UnsetType = UNSET  # whether tiles may end in DOUBTED records, as new plans say

    has_diagonal = True
    needs_counts = False
    quantity = "Relationships, as twice the PC-Relate kinship (Conomos et al. 2016),"

    @property
    def least_kinship(self) -> float:
        return (self.minimum or 0) / 2

    def as_planned(self, *, has_missing: bool) -> Self:
        return replace(self, lists_doubted=True)

    @property
    def protocol(self) -> int:
        return 21 if self.lists_doubted else super().protocol

    def _lists(self, tile: ExactTile) -> list[NDArray[np.void]]:
        pairs = self._pairs_of(tile)
        wanted = doubted(pairs) & (pairs["row"] != pairs["column"]) & bool(self.lists_doubted)
        return [*super()._lists(tile), pairs[wanted][["row", "column"]].astype(DOUBTED)]

    def reduce(self, tile: ExactTile) -> NDArray[np.void]:
        """RELATIONSHIP records of the diagonal, and of the entries that reach the minimum."""
        assert tile.recounted is not None and self.minimum is not None
        found, (rows, columns, markers) = np.empty(len(tile.recounted), RELATIONSHIP), tile.recounted.T[:3]
        found["row"], found["column"] = columns + tile.columns.start, rows + tile.rows.start
        found["value"], found["markers"] = _quotients(tile.recounted, 2), markers
        return np.compress((found["value"] >= self.minimum) | (found["row"] == found["column"]), found)


def _quotients(recounted: NDArray[np.integer], factor: float = 1) -> NDArray[np.float64]:
    """CPUs differ in the NaN that 0 / 0 gives, so that is not left to them."""
    above, below = recounted[:, -2:].astype(np.float64).T
    return np.asarray(np.divide(factor * above, below, np.full(len(below), np.nan), where=below > 0))
