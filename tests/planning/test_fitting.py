"""What fits the workers and the store is planned, and reserves no more than it needs."""

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses.kinds import BY_KIND
from kinmul.planning import growth
from kinmul.planning.census import Census
from kinmul.planning.plan import Request
from kinmul.planning.planner import plan
from kinmul.planning.reservations import room_for
from tests.steps.test_asking import facts, pool


@pytest.mark.parametrize("markers", [150_000, 230_000, 1 << 18, 270_000])
def test_a_matrix_of_fewer_markers_fits_where_one_of_more_does(markers):
    cohort, reducer = facts(200, markers), BY_KIND["grm"].asked(None, one_cohort=True)
    rounding = reducer.rounding(np.tile([100, 80, 20, 0], (markers, 1)), "counts")
    made = plan(Request(a=cohort, b=cohort, reducer=reducer, rounding=rounding), pool(6, memory=256 << 20))
    assert bool(made.splits_markers) == (markers > 150_000)


def test_new_pairs_reserve_room_only_for_themselves():
    cohort, reducer = facts(20_010), BY_KIND["kinship"].asked(None, one_cohort=True)
    asked = Request(a=cohort, b=cohort, reducer=replace(reducer, new_from=(20_000, 20_000)))
    assert 500_000 < room_for(plan(asked, pool(4))) < 2_000_000


def test_one_tiny_newcomer_does_not_have_all_old_pairs_computed_again():
    tiny, *others = pool(25)
    census, before, after = (
        Census([replace(tiny, memory_bytes=64 << 20), *others]),
        facts(50_000),
        facts(51_000),
    )
    old, fresh = plan(Request(a=before, b=before), others), plan(Request(a=after, b=after), census.workers)
    assert not growth.adopting(fresh, "j", old, (50_000, 50_000), census.capacity)
    assert growth.adopting(fresh, "j", old, (50_000, 50_000), growth.capacity_for(old, census))
