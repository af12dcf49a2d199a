"""The rows that a sampled job's workers fetch. tests/test_safeguards.py takes each policy out."""

import math

import pytest
from msgspec.structs import replace

from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.sampling import Sampling
from kinmul.data.chunks import row_bytes
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.protocol.tasks import Check
from tests.scheduling.examples import cohort, pool
from tests.scheduling.fetching import Fetching


def related_pairs(a, b, workers, bytes_s, per_machine=1):
    """On eight-core machines like those of journal/where-the-time-goes.md."""
    views = [replace(each, rate=8 * 7e11) for each in pool(workers, 8, per_machine, memory_bytes=16 << 30)]
    sampling = Sampling(bits=90, lam=1, mu=1, lines=(), share=0.25)
    request = Request(a=a, b=b, reducer=KinshipReducer(0.0442, within=a is b), sampling=sampling)
    return Fetching(planner.plan(request, views), views, bytes_s)


def people(count, name="a"):
    return cohort(count, 175_000, name=name, missing=count * 1750)


@pytest.mark.parametrize("bytes_s", [100e6, 500e6])
def test_a_worker_fetches_only_half_of_its_regions_longer_side(bytes_s):
    """The table is taller than wide, but each of its two regions has 110,000 rows and 200,000 columns."""
    world = related_pairs(people(220_000), people(200_000, "b"), 12, bytes_s)
    assert world.run() < math.inf
    rows = sum(each.total() for each in world.fetched.values()) / row_bytes(175_000) / 12
    assert rows < 1.12 * (110_000 + 200_000 / 2)


@pytest.mark.parametrize("points", [(0,), (4,), (0, 1, 4), (0, 2, 4)], ids=str)
def test_slow_members_cost_little_more_than_their_share_whichever_squad_they_are_in(points):
    everyone = people(100_000)
    healthy_s = related_pairs(everyone, everyone, 6, math.inf).run()
    world = related_pairs(everyone, everyone, 6, math.inf)
    for point in points:
        world.groups[0][point].slowness = 3
    assert world.run() < 1.2 * healthy_s * 6 / (6 - len(points) * 2 / 3)


def test_on_one_machine_the_least_busy_worker_checks_whatever_its_squad():
    everyone = people(100_000)
    world = related_pairs(everyone, everyone, 6, math.inf, per_machine=6)
    world.run()
    points = [world.plan.point_of(check.tile) for check in world.begun(Check, world.groups[0][:1])]
    assert sum(point >= 2 for point in points) > len(points) / 10
