"""Holding a reducer's output against `check/reductions.py`, which shares no code with it.

Two machines have got the same bits by then. So a difference is a bug and nobody's fault, and fails the job.
"""

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.centring import Centring
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.interface import ExactTile, Reducer
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.terms import Rounding
from kinmul.check import reductions
from kinmul.errors import KinmulError


def require_right(reducer: Reducer, exact: ExactTile, stored: NDArray[np.generic]) -> None:
    if not _is_right(reducer, exact, stored):
        raise _bug(f"the tile at row {exact.rows.start:,} and column {exact.columns.start:,}")


def require_centring(
    centring: Centring, counts: NDArray[np.int32], row: NDArray[np.uint8], total: int
) -> None:
    """All samples' totals come from one sum without branches, so one of them stands for its band."""
    if (*_constants(centring), total) != (
        *reductions.centring(counts),
        reductions.centring_total(counts, row),
    ):
        raise _bug("the centring of the genotypes")


def _is_right(reducer: Reducer, exact: ExactTile, stored: NDArray[np.generic]) -> bool:
    tile = reductions.Tile(exact.rows, exact.columns, exact.markers, exact.products)
    kind, minimum, recounted = reducer.kind, reducer.minimum, exact.recounted
    if kind == "above":
        return reductions.large_entries(
            stored, tile, minimum or 0, exact.large if recounted is None else recounted
        )
    if kind == "kinship" and isinstance(reducer, KinshipReducer):
        wanted = reductions.Selection(
            minimum, reducer.within, reducer.newcomers, reducer.rounded_twice is True
        )
        return reductions.kinship(stored, tile, wanted, exact.counts, recounted)
    if isinstance(reducer, GrmReducer):
        tile = tile._replace(between=bool(reducer.between))
    if isinstance(reducer, GrmReducer) and exact.rounding:
        return _matrices_are_right(reducer, exact.rounding, tile, stored, recounted)
    if kind == "grm" and exact.centring:
        constants = _constants(exact.centring)
        return reductions.centred_relationships(stored, tile, minimum, constants, exact.totals)
    if kind == "pc-relate" and recounted is not None:
        return reductions.adjusted_pairs(stored, tile, minimum, recounted)
    if kind == "pc-relate-grm" and recounted is not None:
        return reductions.adjusted_matrix(stored, tile, minimum or 0, recounted)
    raise ValueError(f"the check does not know what the reducer {kind!r} must store")


def _matrices_are_right(
    reducer: GrmReducer,
    rounding: Rounding,
    tile: reductions.Tile,
    stored: NDArray[np.generic],
    recounted: NDArray[np.integer] | None,
) -> bool:
    bits = rounding.limb_bits, rounding.fraction_bits, rounding.mean_bits or rounding.fraction_bits
    weight_bits = rounding.of_weights.limb_bits if rounding.of_weights else 0
    scale = reductions.Scale(len(rounding.bounds), *bits, bool(reducer.at_mean), None, weight_bits)
    unscreened, count = tile.products[bool(rounding.screen) :], reducer.matrices
    sums = reductions.by_matrix(unscreened, count, leave_out=reducer.described.leave_out)
    for own, products, divisor in zip(
        np.split(stored, count), sums, rounding.divisors or [None], strict=True
    ):
        tile = tile._replace(markers=rounding.markers or tile.markers, products=list(products))
        if divisor and rounding.variance:
            factor = 1 if reducer.own_variances else divisor.variance / rounding.variance
            scale = scale._replace(weight=divisor.weight, factor=factor)
        if not reductions.relationships(own, tile, reducer.minimum, scale, recounted):
            return False
    return True


def _constants(centring: Centring) -> tuple[int, int, int]:
    return centring.samples, centring.squares, centring.divisor


def _bug(what: str) -> KinmulError:
    return KinmulError(
        f"the analysis and its check differ on {what}; this is a bug in kinmul, so please report it"
    )
