"""Workers that are cut off from each other, while the coordinator hears them all."""

import itertools
import random

import pytest
from msgspec.structs import replace

from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.pool import ring
from kinmul.protocol.tasks import Check, Fault, Outcome, Probe
from tests.scheduling.examples import cohort, pool
from tests.scheduling.test_checkers import OneStripe
from tests.scheduling.timed import Timed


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


class Congested(Timed):
    """Every link works, but one check in fifty hears nothing in time."""

    most_left_out = 0

    def end(self, worker, task, fields, status="done"):
        if isinstance(task, Check) and random.Random(task.id).random() < 0.02:
            fields, status = {"faults": (Fault(task.source.task, "silent"),)}, "short"
            if task not in worker.parts[task.id]:
                return
        super().end(worker, task, fields, status)

    def apply(self, worker, tasks, report_delay_s):
        for probe in (each for each in tasks if isinstance(each, Probe)):
            self.at(0.2, self.hear, worker, [Outcome("job", 1, probe.id, "done", used=probe.slots)])
        super().apply(worker, [each for each in tasks if not isinstance(each, Probe)], report_delay_s)

    def tick(self, number):
        self.most_left_out = max(self.most_left_out, sum(slot.cut_off for slot in self.job.state.slots))
        super().tick(number)


def test_a_long_job_keeps_its_workers_on_a_network_that_is_merely_full():
    workers = pool(240, per_machine=8)
    plan = planner.plan(Request(a=cohort(200_000), b=cohort(200_000, name="b")), workers)
    congested = Congested(plan, workers)
    seconds, healthy_s = congested.run(), Timed(plan, workers).run()
    assert seconds < 1.2 * healthy_s and congested.most_left_out < len(workers) / 4
