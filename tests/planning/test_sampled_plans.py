"""When `auto` runs a pilot, and when it takes the sampled plan."""

import pytest

from kinmul.analyses.above import AboveReducer
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.sampling import Sampling
from kinmul.coordinator.sampling import LEAST_GAIN, Sampler
from kinmul.errors import Unavailable
from kinmul.planning import costs, memory, planner
from kinmul.planning.census import Census
from kinmul.planning.plan import Request
from kinmul.scheduling import fairness
from tests.scheduling.examples import cohort, pool

THIRD = KinshipReducer(0.0442)


async def decide(a, b, reducer=THIRD, *, workers=6, share=0.27, survivors=1e-4):
    """Whether a pilot ran, and whether the plan samples."""
    census, pilots = Census(pool(workers, 4, memory_bytes=8 << 30)), []
    sides = [cohort(samples, 175_000, name=str(samples), missing=1750 * samples) for samples in (a, b)]

    class Stub(Sampler):
        async def _table(self, *_):
            pilots.append(share)
            if share is None:
                raise Unavailable("nobody answers")
            return Sampling(bits=90, lam=1, mu=1, lines=(), share=share, survivors=survivors)

    async def plan(request):
        found = planner.plan_for(request, census)
        return found, costs.predict(found, census.capacity)

    request, sampler = Request(a=sides[0], b=sides[1], reducer=reducer), Stub(None, None)
    chosen, _ = await sampler.improve("auto", request, await plan(request), plan, census)
    return bool(pilots), bool(chosen.sampling)


@pytest.mark.parametrize("reducer", [THIRD, AboveReducer(10**5)])
@pytest.mark.parametrize(("samples", "workers"), [(30_000, 6), (1_000_000, 250)])
async def test_a_large_job_is_sampled(reducer, samples, workers):
    assert await decide(samples, samples, reducer, workers=workers) == (True, True)


@pytest.mark.parametrize("sides", [(2000, 2000), (1, 100_000), (100_000, 94), (1_000_000, 94)])
@pytest.mark.parametrize("workers", [6, 150])
async def test_a_small_job_or_a_lookup_of_a_few_does_not_even_wait_for_a_pilot(sides, workers):
    assert await decide(*sides, workers=workers) == (False, False)


@pytest.mark.parametrize("found", [{"share": 0.95}, {"survivors": 0.03}, {"share": None}])
async def test_all_markers_are_used_if_the_pilot_finds_no_gain_or_fails(found):
    assert await decide(30_000, 30_000, **found) == (True, False)


def sampled_plan(share, cores):
    workers, a = pool(6, cores, memory_bytes=cores << 31), cohort(100_000, 175_000, missing=175_000_000)
    sampling = Sampling(bits=90, lam=1, mu=1, lines=(), share=share, survivors=1e-4)
    plan = planner.plan(Request(a=a, b=a, reducer=KinshipReducer(0.0442, True), sampling=sampling), workers)
    return plan, costs.timing(plan, workers)


@pytest.mark.parametrize(
    ("share", "cores", "all_check"), [(0.07, 8, True), (0.07, 1, False), (0.6, 8, False)]
)
def test_all_members_check_if_the_spares_could_not_receive_every_tile(share, cores, all_check):
    assert costs.outruns_spares(*sampled_plan(share, cores)) == all_check


def test_the_room_for_a_crowded_tile_does_not_keep_all_tiles_small():
    plan, _ = sampled_plan(0.07, 8)
    place = memory.MemoryBudget(8 << 31, 8).one_tile_task
    assert plan.tile_shape == (2048, 2048)
    assert memory.tile_task_bytes(plan, only_checks=True) < place < memory.tile_task_bytes(plan)


def large_entries(rows, columns, workers, **options):
    """Returns the forecast for a job like those of `benchmarks.traffic`."""
    a, b = cohort(rows), cohort(columns, name="b")
    request = Request(a=a, b=b, reducer=AboveReducer(80_000), **options)
    return costs.forecast(planner.plan(request, workers), workers)


DRAW = Sampling(bits=90, lam=1, mu=1, lines=(), share=0.27)


def test_a_job_of_an_eighth_of_the_entries_passes_its_researchers_sampled_one():
    """R2621."""
    workers = pool(96, per_machine=8)
    large = large_entries(79_000, 71_000, workers, sampling=DRAW).effort
    small = large_entries(28_000, 25_000, workers).effort
    rate = sum(each.rate for each in workers)
    assert fairness.rank(0, small, [large], rate) < fairness.rank(0, large, [], rate)


@pytest.mark.parametrize(("per_machine", "gains"), [(8, False), (48, True)])
def test_sampling_a_middling_job_gains_only_on_one_machine(per_machine, gains):
    """R2621."""
    job = 30_000, 30_000, pool(48, per_machine=per_machine)
    assert (LEAST_GAIN * large_entries(*job, sampling=DRAW).seconds < large_entries(*job).seconds) == gains
