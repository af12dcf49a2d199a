import multiprocessing
import random
from collections import Counter
from functools import partial

import pytest
from msgspec.structs import replace

from kinmul.analyses.kinship import KinshipReducer
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.scheduling.job import JobScheduler
from tests.scheduling import simulator
from tests.scheduling.examples import cohort, pool
from tests.scheduling.simulator import (
    MISREAD,
    MISREDUCE,
    OUTAGE_S,
    VICES,
    World,
    planned,
    random_plan,
    simulate,
)


def test_every_promise_holds_through_two_thousand_schedules():
    with multiprocessing.get_context("fork").Pool(6) as processes:  # or a quick run ends with this alone
        seen = sum(processes.imap(simulate, range(2000), 4), Counter())
    for wanted in (
        "takeover",
        "paused",
        "dead",
        "cut",
        "evicted",
        "lost for good",
        "decoded",
        "two checkers",
        "a group joined",
        "checker from outside",
        *(f"caught {vice}" for vice in (*VICES, MISREAD, MISREDUCE)),
    ):
        assert seen[wanted] >= 10, f"the schedules hardly reach '{wanted}': {seen}"


@pytest.mark.parametrize(("workers", "schedules"), [(32, 30), (110, 10), (300, 6), (600, 3)])
def test_every_promise_holds_for_the_planners_plans_on_large_pools(workers, schedules):
    for seed in range(schedules):
        World(seed, choose_plan=lambda draw: planned(draw, workers)).run()


class Unequal(World):
    """The workers' measured rates differ, and say nothing of how fast they turn out to be."""

    def _hire(self, draw):
        workers = super()._hire(draw)
        for each in workers.values():
            each.view = replace(each.view, rate=each.view.rate * draw.choice([0.1, 0.6, 1, 1, 1, 2, 10]))
        return workers


def among_unequal_workers(seed):
    def long_plan(draw):
        plan = random_plan(draw)
        return replace(plan, a=cohort(draw.choice([1, 4]) * plan.a.samples), symmetric=False)

    return Unequal(seed, choose_plan=long_plan).run()


def test_every_promise_holds_among_workers_of_different_rates():
    with multiprocessing.get_context("fork").Pool(3) as processes:
        assert sum(processes.imap(among_unequal_workers, range(150), 4), Counter())["lost for good"]


def test_every_promise_holds_for_the_textbook_code_on_three_hundred_workers():
    request = Request(a=cohort(4000), b=cohort(4000, name="b"), p=16, q=16, workers=300)
    worlds = (World(seed, choose_plan=lambda _: planner.plan(request, pool(300))) for seed in range(4))
    assert sum((each.run() for each in worlds), Counter())["lost for good"]


def test_every_promise_holds_for_a_job_of_one_task():
    """Earlier versions could store such a plan, and its job may still be queued or need a repair."""

    def one_task(draw):
        request = Request(a=cohort(100, 1000), b=cohort(60, 1000, name="b"))
        coded = planner.plan(request, pool(draw.randint(2, 8)))
        return replace(coded, p=1, q=1, workers=1, groups=1, block_shape=(104, 64), stripe_bands=(1, 1))

    assert one_task(random.Random(0)).slots == 1
    for seed in range(400):
        World(seed, choose_plan=one_task).run()


def test_every_promise_holds_when_batches_overflow_and_are_split(monkeypatch):
    def long_and_sparse(draw):
        plan = replace(random_plan(draw), reducer=KinshipReducer(minimum=0.1), symmetric=False)
        return replace(plan, a=cohort(8 * plan.a.samples)) if plan.systematic else plan

    monkeypatch.setattr(simulator, "JobScheduler", partial(JobScheduler, segment_bytes=1))
    worlds = [World(seed, choose_plan=long_and_sparse) for seed in range(50)]
    for world in worlds:
        world.run()
    assert sum(bool(world.seen["a batch was split"]) for world in worlds) >= 10


def test_a_seed_replays_exactly(capsys):
    World(7, verbose=True).run()
    first = capsys.readouterr().out
    World(7, verbose=True).run()
    assert capsys.readouterr().out == first != ""


def test_a_quick_worker_that_garbles_what_it_stores_is_passed_over_even_when_all_others_have_failed_too():
    for world in map(World, range(1500)):
        if any(worker.vice == "misstore" for worker in world.workers.values()):
            world.store_back_at = OUTAGE_S
            for worker in world.workers.values():
                worker.slowness = 1 if worker.vice else 30
            world.run()


def test_a_decoder_that_mishears_is_passed_over_even_when_all_others_have_failed_once():
    world = World(3898)
    assert any(worker.vice == "mishear" for worker in world.workers.values()), "the seed's world has changed"
    world.run()
