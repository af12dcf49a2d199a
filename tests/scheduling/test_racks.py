"""Points and copies are spread over the racks."""

import math
from collections import Counter

import pytest
from msgspec.structs import replace

from kinmul.analyses.above import AboveReducer
from kinmul.analyses.sampling import Sampling
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.scheduling import placement
from kinmul.scheduling.state import SlotState
from kinmul.scheduling.steps import crew_order
from tests.scheduling.examples import cohort, pool
from tests.scheduling.lasting import Lasting
from tests.scheduling.simulator import World
from tests.scheduling.timed import Timed


def in_racks(count, racks, per_machine=2):
    workers = pool(count, per_machine=per_machine)
    return [replace(each, rack=f"r{n // per_machine % racks}") for n, each in enumerate(workers)]


def planned(workers, samples=20_000, /, **options):
    return planner.plan(Request(a=cohort(samples), b=cohort(samples, name="b"), **options), workers)


@pytest.mark.parametrize("racks", [3, 4, 6, 12])
def test_a_rack_has_no_more_of_a_group_than_the_code_can_spare(racks):
    workers = in_racks(192, racks, per_machine=8)
    for groups in 1, 5, 16:
        for group in placement.choose(planned(workers, p=2, q=2, workers=6), workers, groups):
            assert max(Counter(each.rack for each in group).values()) == math.ceil(6 / racks)


@pytest.mark.parametrize("racks", [2, 3, 6])
@pytest.mark.parametrize("samples", [3000, 20_000])
@pytest.mark.parametrize("options", [{}, {"scheme": "uncoded"}], ids=str)
def test_every_segment_is_held_in_two_racks(racks, samples, options):
    workers = in_racks(48, racks)
    rack, run = (
        {each.name: each.rack for each in workers},
        Timed(planned(workers, samples, **options), workers),
    )
    assert run.run() < math.inf
    assert all(len({rack[name] for name in each.holders}) > 1 for each in run.committed)


def on_unequal_racks(small, samples, **options):
    """Plays a job on twelve machines, of which so many are in one rack, and the rest in another."""
    workers = [replace(each, rack="ab"[n < 8 * small]) for n, each in enumerate(pool(96, per_machine=8))]
    run = Timed(planned(workers, samples, **options), workers)
    assert run.run() < math.inf
    rack = {each.name: each.rack for each in workers}
    return [[rack[name] for name in each.holders] for each in run.committed]


PAIRS = {"reducer": AboveReducer(80_000)}
SAMPLED = PAIRS | {"sampling": Sampling(bits=90, lam=1, mu=1, lines=(), share=0.3)}


@pytest.mark.parametrize("small", [4, 1])
@pytest.mark.parametrize("options", [PAIRS, SAMPLED], ids=["full", "sampled"])
def test_a_small_rack_checks_only_its_share_of_a_long_list_of_pairs(small, options):
    """R2621."""
    checkers = [racks[1] for racks in on_unequal_racks(small, 70_000, **options)]
    assert checkers.count("b") / len(checkers) < 1.3 * small / 12


def test_a_small_rack_checks_a_dense_table_only_for_the_groups_that_it_is_in():
    """Its eight workers are in half of the sixteen groups."""
    checkers = [racks[1] for racks in on_unequal_racks(1, 70_000)]
    assert checkers.count("b") / len(checkers) < 0.5


@pytest.mark.parametrize("samples", [6000, 40_000])
def test_the_checks_of_a_spare_that_lags_go_to_the_other_spare_even_in_their_makers_rack(samples):
    """They went to other workers of its rack, who lacked the rows. So a busy rack fell further behind."""
    workers = in_racks(6, 2, per_machine=1)
    job = Timed(planned(workers, samples, p=2, q=2, workers=6), workers).job
    [group] = job.state.groups
    *grid, lagging, prompt = group.members
    lagging.state = SlotState.LAGGING
    job.handle([], 0)
    checks = [run for slot in group.members for run in slot.tile_tasks.values() if run.needs[0].slot in grid]
    assert {run.slot.name for run in checks} == {prompt.name}
    assert {run.needs[0].slot.rack for run in checks} == {"r0", "r1"}


@pytest.mark.parametrize(("samples", "options"), [(70_000, {}), (6000, {}), (6000, PAIRS)], ids=str)
def test_neither_a_dense_table_nor_a_short_job_needs_a_third_copy(samples, options):
    assert all(len(set(racks)) == 2 for racks in on_unequal_racks(4, samples, **options))


def textbook_tiles_in_one_rack(racks):
    """Each letter is a machine in that rack."""
    workers = [replace(each, rack=rack) for each, rack in zip(pool(len(racks)), racks, strict=True)]
    code = {"p": 1 + (len(racks) > 4), "q": 2, "workers": len(racks), "basis": "lagrange"}
    rack, run = {each.name: each.rack for each in workers}, Timed(planned(workers, 9000, **code), workers)
    assert run.run() < math.inf
    return [each for each in run.committed if len({rack[name] for name in each.holders}) == 1]


@pytest.mark.parametrize("racks", ["aab", "aaabb", "aaaabb", "aaaaabc"])
def test_so_is_a_textbook_codes_although_all_machines_of_the_other_racks_have_replied(racks):
    assert not textbook_tiles_in_one_rack(racks)


@pytest.mark.parametrize("racks", [2, 3, 6])
def test_a_job_outlasts_a_rack_even_if_only_one_is_left(racks):
    workers = in_racks(48, racks)
    healthy_s, run = Timed(plan := planned(workers), workers).run(), Timed(plan, workers)
    for worker in run.workers.values():
        worker.stalled_at = healthy_s / 2 if worker.view.rack == "r0" else math.inf
    assert run.run() < 2 * healthy_s + 2


def test_the_racks_take_turns_in_the_crew_of_a_job_of_several_steps():
    crew = crew_order(sorted(in_racks(96, 3, per_machine=8), key=lambda each: each.rack))
    assert [each.rack for each in crew] == ["r0", "r1", "r2"] * 32
    assert len({each.machine for each in crew[:12]}) == 12


def test_one_rack_costs_the_schedule_nothing():
    plan = planned(plain := pool(48, per_machine=2))
    assert Timed(plan, in_racks(48, 1)).run() == Timed(plan, plain).run()


@pytest.mark.parametrize(("world", "seeds"), [(World, 60), (Lasting, 20)])
def test_every_promise_holds_in_racks(world, seeds):
    for seed in range(seeds):
        for worker in (run := world(seed)).workers.values():
            worker.view = replace(worker.view, rack=f"r{int(worker.view.machine[1:]) % (2 + seed % 2)}")
        run.run()
        assert run.done
