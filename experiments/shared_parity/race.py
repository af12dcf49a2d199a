"""Idle workers share the last wave's parity, in simulated time, against the default and both baselines.

    python -m experiments.shared_parity.race

The last wave has three rounds, and each round's rows get each parity from a worker of their own. At three
products for a parity, it is then ready when the grid is. journal/parity-in-idle-time.md has the outcome.
"""

import multiprocessing
import random
import statistics
from unittest import mock

from msgspec.structs import replace

from kinmul.planning import costs, layout, planner
from kinmul.planning.plan import Plan, Request
from kinmul.planning.pool import WorkerView
from kinmul.protocol.tasks import IDLE_TIME, Multiply
from kinmul.scheduling import batching, job
from kinmul.scheduling.policies.products import Products
from kinmul.scheduling.state import Group
from tests.scheduling import timed
from tests.scheduling.examples import cohort, pool

PRICE = 3  # of a parity without AMX, in raw products
TRIALS = 30
WAYS = "polynomial", "shared", "uncoded", "replicated"


class SharedParity(Products):
    def _saves_a_round(self, *_: object) -> bool:
        return False

    def _deal_parity(self, group: Group) -> None:
        for point in list(group.parity):
            for turn, stripe in enumerate(group.parity.pop(point)):
                outsider = turn and self._state.idle_outsider(lambda each: not getattr(each, "products", ()))
                if slot := outsider or group.members[point]:
                    self._issue(slot, stripe, point, IDLE_TIME + turn)


class World(timed.Timed):
    def __init__(self, plan: Plan, workers: list[WorkerView]) -> None:
        super().__init__(plan, workers)
        self.timing = costs.timing_for(plan, costs.Capacity.of(workers), plan.discount)

    def price(self, task: Multiply) -> float:
        return PRICE if task.point >= self.plan.needed > 1 else 1


def three_rounds(plan: Plan, workers: list[WorkerView]) -> Plan:
    """The smallest tiles of which the same groups have no more."""
    cuts = layout.layouts(plan, costs.Capacity.of(workers))
    return max((cut for cut in cuts if cut.stripe_count <= PRICE * plan.groups), key=lambda c: c.stripe_count)


def race(samples: int, way: str) -> str:
    workers = [replace(each, rate=6e11) for each in pool(600, per_machine=8)]
    scheme = way.replace("shared", "polynomial")
    plan = planner.plan(Request(a=cohort(samples), b=cohort(samples, name="b"), scheme=scheme), workers)
    if way != "shared":
        return measure(way, plan, workers)
    with mock.patch.object(job, "Products", SharedParity), mock.patch.object(batching, "LAST_WAVE", PRICE):
        return measure(way, three_rounds(plan, workers), workers)


def measure(way: str, plan: Plan, workers: list[WorkerView]) -> str:
    healthy, draw, struck = World(plan, workers), random.Random(1), []
    healthy_s, state = healthy.run(), healthy.job.state
    for _ in range(TRIALS):
        world = World(plan, workers)
        draw.choice(draw.choice(world.groups)).stalled_at = healthy_s * draw.random()
        struck.append(world.run())
    return (
        f"{plan.a.samples} {way}: {len(state.slots)} workers, {state.issued} tasks; "
        f"healthy {healthy_s:.2f} s; one stall {statistics.median(struck):.2f}, at worst {max(struck):.2f}"
    )


if __name__ == "__main__":
    timed.TICK_S = 0.02
    with multiprocessing.get_context("fork").Pool(4) as processes:
        print(*processes.starmap(race, [(n, way) for n in (2000, 5000, 15_000) for way in WAYS], 1), sep="\n")
