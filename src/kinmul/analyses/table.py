"""The table A·Bᵀ itself, which is stored as it is."""

from collections.abc import Sequence
from typing import Self

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.interface import ExactTile, Reducer
from kinmul.arithmetic.kernel.operand import DOSAGE, GenotypeCoding
from kinmul.errors import Refused

UNSCALED = (
    "Each entry is the sum over the markers called in both samples: missing calls were not imputed, and "
    "no entry was rescaled for its number of markers."
)


class TableReducer(Reducer, frozen=True, tag="table"):
    stores_product = True
    is_pairwise = True
    quantity = "Inner products of allele counts"

    @classmethod
    def asked(cls, minimum: float | None, *, one_cohort: bool) -> Self:
        if minimum is not None:
            raise Refused("bad-input", 'a whole table has no minimum; ask for the reducer "above" instead')
        return cls()

    def codings(self, *, has_missing: bool) -> Sequence[tuple[GenotypeCoding, GenotypeCoding]]:
        return [(DOSAGE, DOSAGE)]

    def reduce(self, tile: ExactTile) -> NDArray[np.int32]:
        return tile.products[0]

    def describe_missing_calls(self) -> str:
        return UNSCALED

    def describe_reduction(self) -> str:
        return ""
