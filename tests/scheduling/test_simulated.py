from collections import Counter

from tests.scheduling.simulator import OUTAGE_S, VICES, World, simulate


def test_every_promise_holds_through_two_thousand_schedules():
    seen = sum(map(simulate, range(2000)), Counter())
    for wanted in (
        "takeover",
        "paused",
        "dead",
        "cut",
        "evicted",
        "lost for good",
        *(f"caught {vice}" for vice in VICES),
    ):
        assert seen[wanted] >= 10, f"the schedules hardly reach '{wanted}': {seen}"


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
