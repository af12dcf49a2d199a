"""A job's products of two blocks as they are, and the markers' terms and weights that go into them."""

from collections.abc import Sequence

from kinmul.analyses import grm_screen
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.terms import unpack_counts
from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding import encode
from kinmul.arithmetic.kernel import Entries, Rows, Share, Stop, Terms
from kinmul.planning.plan import SCREEN, Plan, Product
from kinmul.worker.tasks.context import JobContext


def of_blocks(
    context: JobContext, wanted: Sequence[Product], counts: bytes, left: Rows, right: Rows, stop: Stop
) -> list[Entries]:
    if (first := wanted[0]).limb == SCREEN:
        shares = Share([left], [1], first.left), Share([right], [1], first.right)
        return [kernel.weighted_product(*shares, grm_screen.weights(screen_of(context, counts)), stop)]
    limbs = limbs_of(context.plan, counts)
    return [
        encode.raw_product(left, right, (each.left, each.right), context.plan.markers, stop)
        if each.limb is None
        else kernel.sum_terms(left, [right], [limbs[each.limb]], stop)
        for each in wanted
    ]


def limbs_of(plan: Plan, counts: bytes) -> list[Terms]:
    """The limbs of the reducer's terms, if it has any. They are quick to make, and large to keep."""
    return plan.rounding.limbs(plan.reducer.terms(unpack_counts(counts))) if plan.rounding else []


def screen_of(context: JobContext, counts: bytes) -> grm_screen.Screen:
    reducer = context.plan.reducer
    assert isinstance(reducer, GrmReducer)
    return context.kept("the maker's screen", lambda: reducer.screen(unpack_counts(counts)))
