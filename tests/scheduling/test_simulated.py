import multiprocessing
from collections import Counter

import pytest

from tests.scheduling.simulator import MISREAD, MISREDUCE, OUTAGE_S, VICES, World, planned, simulate


def test_every_promise_holds_through_two_thousand_schedules():
    with multiprocessing.get_context("fork").Pool(4) as processes:  # or a quick run ends with this alone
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
