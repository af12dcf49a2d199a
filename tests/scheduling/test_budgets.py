"""The owner's work follows the workers, and not the table."""

from msgspec.structs import replace

from kinmul.analyses.above import AboveReducer
from kinmul.planning import planner
from kinmul.planning.plan import Request
from tests.scheduling.examples import cohort, pool
from tests.scheduling.timed import Timed


def test_the_largest_job_takes_each_worker_a_few_tasks_calls_and_segments():
    workers = [replace(each, cores=8, rate=8 * 7e11, memory_bytes=24 << 30) for each in pool(1000)]
    plan = planner.plan(Request(a=cohort(200_000), b=cohort(200_000, name="b")), workers)
    world = Timed(replace(plan, block_shape=(1024, 1024)), workers)
    world.run()
    state, tiles = world.job.state, world.plan.tiles
    assert sorted(each.tile for each in world.committed) == sorted(tiles) and len(tiles) == 38_416
    assert state.next_id() < 25 * len(state.slots), "tasks"
    assert world.calls.total() < 20 * len(state.slots)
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
