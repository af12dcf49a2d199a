"""Workers that are cut off from each other, while the coordinator hears them all."""

import itertools

import pytest
from msgspec.structs import replace

from kinmul.pool import ring
from kinmul.protocol.tasks import Check
from tests.scheduling.examples import pool
from tests.scheduling.test_checkers import OneStripe


def missed_by_each(names: list[str], reaches) -> dict[str, set[str]]:
    order = sorted(names, key=ring.place)
    return {
        name: set(
            itertools.takewhile(
                lambda other, name=name: not reaches(name, other),
                (order[at + 1 :] + order[:at])[: ring.MOST_WATCHED],
            )
        )
        for at, name in enumerate(order)
    }


@pytest.mark.parametrize(("count", "cut"), [(8, 3), (8, 1), (110, 10), (1000, 50)])
def test_probes_show_which_workers_are_cut_off(count: int, cut: int):
    names = [f"w{number}" for number in range(count)]
    far = set(names[:cut])
    assert ring.sides(missed_by_each(names, lambda a, b: (a in far) == (b in far))).keys() == far


def test_frozen_workers_are_no_partition():
    names = [f"w{number}" for number in range(110)]
    frozen = set(names[::5])
    assert ring.sides(missed_by_each(names, lambda a, b: a in frozen or b not in frozen)) == {}


@pytest.mark.parametrize("far", list(itertools.combinations(range(6), 3)))
def test_a_tile_is_checked_on_its_makers_side(far: tuple[int, ...]):
    workers = [replace(each, side="far" * (number in far)) for number, each in enumerate(pool(6))]
    state = (stripe := OneStripe(workers, 4, 6, basis="grid")).job.state
    asked = [
        (slot, state.slots[task.source.slot])
        for slot in state.slots
        for task in stripe.job.tasks_of(slot.name)
        if isinstance(task, Check) and task.source.point >= 0
    ]
    sides = {each.name: each.side for each in workers}
    assert len({maker for _, maker in asked}) == 4
    assert all(sides[checker.name] == sides[maker.name] for checker, maker in asked)
    assert stripe.run().committed == stripe.all_right


def test_a_wrong_hint_stops_no_job():
    workers = [replace(each, side=each.name) for each in pool(6)]
    stripe = OneStripe(workers, 4, 6, basis="grid").run()
    assert stripe.committed == stripe.all_right
