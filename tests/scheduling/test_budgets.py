"""The owner's work follows the workers, and not the table."""

import pytest
from msgspec.structs import replace

from kinmul.analyses.above import AboveReducer
from kinmul.planning import costs, planner
from kinmul.planning.plan import Request
from kinmul.scheduling import batching
from kinmul.scheduling.job import JobScheduler
from tests.scheduling.examples import cohort, pool
from tests.scheduling.timed import Timed


def test_the_largest_job_takes_each_worker_a_few_tasks_calls_and_segments():
    workers = [replace(each, cores=8, rate=8 * 7e11, memory_bytes=24 << 30) for each in pool(1000)]
    plan = planner.plan(Request(a=cohort(200_000), b=cohort(200_000, name="b")), workers)
    world = Timed(replace(plan, block_shape=(1024, 1024)), workers)
    world.run()
    state, tiles = world.job.state, world.plan.tiles
    assert sorted(each.tile for each in world.committed) == sorted(tiles) and len(tiles) == 38_416
    assert state.next_id() < 22 * len(state.slots), "tasks"
    assert world.calls.total() < 18 * len(state.slots)
    assert world.segments < 8 * len(state.slots), "each is a row, an object, and a sync on two holders"


def test_a_tiles_stripe_is_found_without_listing_the_stripes():
    a = cohort(9000)
    for b in a, cohort(7000, name="b"):
        plan = replace(planner.plan(Request(a=a, b=b), pool(6)), block_shape=(256, 256))
        assert all(plan.stripe_of(tile) == at for at, each in enumerate(plan.stripes) for tile in each.tiles)
        assert plan.stripe_count == len(plan.stripes)


def test_the_batches_of_a_sparse_answer_shrink_if_it_turns_out_full():
    request = Request(a=cohort(40_000), b=cohort(40_000, name="b"), reducer=AboveReducer(0))
    plan = replace(planner.plan(request, pool(6)), block_shape=(512, 512))
    world = Timed(plan, pool(6), segment_bytes=4 << 20)
    world.tile_bytes = 2 << 20
    world.run()
    oversized = [at for at, each in enumerate(world.committed) if each.size > 4 << 20]
    assert oversized and max(oversized) < len(plan.tiles) / 20


def test_all_pairs_of_two_million_start_without_a_list_of_their_stripes():
    workers = [replace(each, cores=8, rate=8 * 7e11, memory_bytes=24 << 30) for each in pool(1000)]
    request = Request(a=cohort(2_000_000), b=cohort(2_000_000, name="b"), reducer=AboveReducer(1e9))
    state = JobScheduler("job", 1, plan := planner.plan(request, workers), (), workers, 0).state
    assert state.tiles_left == costs.tile_count(plan) > 262_144 and "stripes" not in vars(plan)
    assert sum(len(batch.tiles) for batch in state.stripes) < 30 * len(state.slots), "segments"


@pytest.mark.parametrize("same", [False, True])
def test_stripes_in_arrays_are_those_of_the_plan(same):
    a = cohort(9000)
    plan = replace(
        planner.plan(Request(a=a, b=a if same else cohort(7000, name="b")), pool(6)), block_shape=(256, 256)
    )
    for (stripe, *tiles), listed in zip(batching.open_stripes(plan, ()).tolist(), plan.stripes, strict=True):
        assert tiles == [-1 if (tile := plan.tile_at(stripe, at)) is None else tile for at in range(4)]
        assert [tile for tile in tiles if tile >= 0] == list(listed.tiles)


def test_a_job_takes_no_more_workers_than_its_owner_can_keep_busy(monkeypatch):
    workers = [replace(each, rate=12e11) for each in pool(1000)]
    request = Request(a=cohort(30_000), b=cohort(30_000, name="b"))
    monkeypatch.setattr(costs, "OWNER_S", 0.003)
    slow_owners = planner.plan(request, workers).groups
    monkeypatch.setattr(costs, "OWNER_S", 0.00003)
    assert slow_owners < planner.plan(request, workers).groups


def test_idle_workers_do_not_join_a_job_whose_owner_is_its_limit():
    workers = [replace(each, cores=8, rate=8 * 7e11) for each in pool(1000, memory_bytes=2 << 30)]
    world = Timed(planner.plan(Request(a=cohort(200_000), b=cohort(200_000, name="b")), workers), workers)
    assert world.plan.slots <= len(world.job.state.slots) < 600
