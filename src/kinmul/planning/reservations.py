"""The room that a job reserves in the store. One that needs more must ask for it before it commits a tile."""

import math

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.kinship import CALLS
from kinmul.analyses.steps.interface import Analysis
from kinmul.planning.costs import tile_count
from kinmul.planning.plan import Plan

TILE_BYTES = 512  # beside its values, since the smallest tiles do not compress
SAMPLE_BYTES = 8  # in a list of pairs, beside the pairs' own
PADDING = 64  # columns. The zeros that fill a narrower gap at a tile's edge are too few to compress
SIGN_AND_EXPONENT_BITS = 8  # that vary among the float64 entries of a matrix


def room_for(plan: Plan) -> int:
    """Enough for any answer without a minimum, and a first guess for one with a minimum."""
    reducer, rows, columns = plan.reducer, plan.a.samples, plan.b.samples
    tiles = tile_count(plan) - (plan.old_tiles if any(reducer.newcomers) else 0)
    overhead = TILE_BYTES * tiles
    if isinstance(reducer, Analysis):
        return reducer.expected_answer_bytes(rows, plan.markers) + overhead
    size = reducer.expected_bytes(rows, columns)
    if reducer.minimum is not None:
        return max(1, size)
    if reducer.kind == "kinship" and plan.has_missing:  # all five counts vary, and tiles list samples' calls
        size = 2 * size + tiles * sum(plan.tile_shape) * CALLS.itemsize
    if not (reducer.stores_product or isinstance(reducer, GrmReducer)):
        return size + SAMPLE_BYTES * (rows + columns) + overhead
    columns = min(columns + PADDING, plan.grid[1] * plan.tile_shape[1])
    entries = rows * columns * tile_count(plan) // math.prod(plan.grid)  # a symmetric table is stored by half
    return entries * _bits_of_an_entry(plan) // 8 + overhead


def _bits_of_an_entry(plan: Plan) -> int:
    """Those that vary in a dense tile. Compression takes the others away."""
    if plan.reducer.stores_product:
        return (4 * plan.markers).bit_length()
    if not (rounding := plan.rounding):  # it is exact, to the last bit of a float64
        return 64
    value = (rounding.mean_bits or rounding.fraction_bits) + SIGN_AND_EXPONENT_BITS
    shared_markers = plan.markers.bit_length() if plan.has_missing else 0
    return plan.reducer.matrices * (value + shared_markers)
