from collections import Counter

from tests.scheduling.simulator import VICES, World, simulate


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
