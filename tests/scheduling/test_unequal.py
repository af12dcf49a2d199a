"""Work follows each worker's rate."""

import math

import pytest
from msgspec.structs import replace

from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.protocol.tasks import Multiply
from tests.scheduling.examples import cohort, pool
from tests.scheduling.timed import Timed


def run(workers, samples):
    """The world, and how many times as long it took as the pool's whole rate would allow."""
    world = Timed(planner.plan(Request(a=cohort(samples), b=cohort(samples, name="b")), workers), workers)
    cores = sum(each.rate for each in workers) / world.core_rate
    return world, world.run() / (len(world.plan.tiles) * world.timing.product_s / cores)


@pytest.mark.parametrize("cores", [1, 10], ids=["a quicker core", "more cores"])
@pytest.mark.parametrize(("size", "samples"), [(6, 20_000), (24, 30_000), (25, 40_000)])
def test_a_worker_that_is_ten_times_as_fast_does_its_share(size, samples, cores):
    workers = pool(size)
    workers[3] = replace(workers[3], rate=10 * workers[3].rate, cores=cores)
    world, _ = run(workers, samples)
    made = sum(1 for each in world.committed if each.holders[0] == workers[3].name)
    assert made > 0.8 * len(world.plan.tiles) * 10 / (size + 9)


@pytest.mark.parametrize("slow", [1, 6, 12])
def test_slow_workers_hold_nobody_up(slow):
    workers = [replace(each, rate=each.rate / (4 if at < slow else 1)) for at, each in enumerate(pool(24))]
    world, slowdown = run(workers, 40_000)
    assert slowdown < 1.15
    assert sum(task.priority < 0 for task in world.begun(Multiply)) < 0.05 * len(world.plan.tiles)


def test_machines_that_turn_out_slow_are_passed_although_they_are_many():
    workers = pool(144, per_machine=8)
    world = Timed(planner.plan(Request(a=cohort(40_000), b=cohort(40_000, name="b")), workers), workers)
    healthy_s = Timed(world.plan, workers).run()
    for each in workers[:40]:
        world.workers[each.name].slowness = 7
    assert world.run() < 1.4 * healthy_s * 144 / 110


def test_a_batch_that_was_taken_back_is_made_although_the_points_new_worker_is_weak():
    """N580: the batch was too large for that worker, and no spare thought itself quicker."""
    plan = planner.plan(Request(a=cohort(10_000), b=cohort(10_000, name="b")), pool(6))
    world = Timed(replace(plan, block_shape=(1024, 1024)), pool(6))
    [group], world.job.state.spare_slowness = world.job.state.groups, 100
    group.members[1].speed, batch = 0.6, group.queues[1][0]
    batch.taken_back, size = True, batch.size
    assert size > 1 and world.run(limit_s=30) < math.inf


def test_a_faster_group_begins_with_a_larger_region():
    workers = pool(24)
    workers[3] = replace(workers[3], rate=10 * workers[3].rate)
    world = Timed(planner.plan(Request(a=cohort(30_000), b=cohort(30_000, name="b")), workers), workers)
    *others, largest = sorted(group.backlog(4) for group in world.job.state.groups)
    assert 2 < largest / others[-1] < 3  # its rate is 15 to their 6
