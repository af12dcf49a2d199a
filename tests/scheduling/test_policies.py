"""What each of the scheduler's policies gains. tests/test_safeguards.py takes each one out."""

import dataclasses
import itertools
import math
from collections import Counter

import pytest
from msgspec.structs import replace

from kinmul.analyses.above import AboveReducer
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.sampling import Sampling
from kinmul.planning import costs, planner
from kinmul.planning.memory import LARGEST_SEGMENT
from kinmul.planning.plan import Request
from kinmul.protocol.tasks import Check, Decode, Multiply
from kinmul.scheduling.events import Outranked, WorkerDown, WorkerSilent, WorkerUp
from kinmul.scheduling.policies.lateness import Pace
from tests.scheduling.examples import cohort, pool
from tests.scheduling.timed import SILENT_S, Timed, Worker

SIDE = 768
BOTH_WAYS = pytest.mark.parametrize("batched", [True, False], ids=["in batches", "tile by tile"])


def job(
    stripes,
    *,
    groups=1,
    size=6,
    reserve=0,
    memory_bytes=4 << 30,
    timeouts=True,
    pinned=True,
    batched=True,
    **options,
):
    """So many stripes for each group, under 2 x 2 blocks unless the options say otherwise."""
    workers = pool(groups * size + reserve, memory_bytes=memory_bytes)
    code = options if "scheme" in options else {"p": 2, "q": 2, **options}
    p, q = code.get("p", 1), code.get("q", 1)
    a, b = cohort(groups * p * SIDE), cohort(stripes * q * SIDE, name="b")
    plan = planner.plan(Request(a=a, b=b, workers=size, **code), pool(size))
    plan = replace(plan, block_shape=(SIDE, SIDE), stripe_bands=(p, q) if plan.systematic else (1, 1))
    return Timed(
        replace(plan, groups=groups, workers=size, pinned=pinned),
        workers,
        timeouts=timeouts,
        segment_bytes=LARGEST_SEGMENT * batched,
    )


def rounds(world):
    """The job's time, counted in products."""
    return world.run() / world.timing.product_s


def repeats(world):
    return sum(task.priority < 0 for task in world.begun(Multiply))


def slow_down(workers, times, between=(0, math.inf)):
    for worker in workers:
        worker.slowness, worker.slow_between = times, between


def test_a_spare_begins_its_parity_only_when_no_ordinary_work_is_left_for_it():
    world = job(30)
    world.run()
    for spare in world.groups[0][4:]:
        points = [task.point >= 4 for task in world.begun(Multiply, [spare])]
        assert points == sorted(points) and set(points) == {False, True}


def test_the_last_wave_gets_every_parity_and_the_spares_begin_apart():
    world = job(2, timeouts=False)
    for worker in world.groups[0][:2]:
        worker.stalled_at = 0
    world.run()
    made = [[(task.stripe, task.point) for task in world.begun(Multiply, [w])] for w in world.groups[0][4:]]
    assert made == [[(1, 4), (0, 4)], [(0, 5), (1, 5)]]
    assert sum(each.decoded for each in world.committed) == 4


@pytest.mark.parametrize("stripes", [1, 2, 5, 30])
def test_precautions_take_few_tasks_when_nobody_is_late(stripes):
    world = job(stripes, groups=8)
    world.run()
    needless = world.job.state.issued - 2 * world.segments - 8 * 2 * min(2, stripes)
    assert needless <= 8 * 6


@BOTH_WAYS
def test_spares_take_ordinary_work_and_nobody_idles_between_products(batched):
    assert rounds(job(60, batched=batched)) < 1.12 * 60 * 4 / 6


@BOTH_WAYS
def test_spares_do_all_the_checking_in_equal_parts(batched):
    world = job(60, batched=batched)
    world.run()
    raw = {task.id for task in world.begun(Multiply, world.groups[0][:4])}
    checks = [sum(c.source.task in raw for c in world.begun(Check, [each])) for each in world.groups[0]]
    assert checks[:4] == [0] * 4 and min(checks[4:]) > 0.3 * len(raw)


def test_without_spares_a_checker_has_one_of_the_tiles_two_blocks():
    world = job(20, size=4)
    world.run()
    for point, worker in enumerate(world.groups[0]):
        assert {check.source.point for check in world.begun(Check, [worker])} == {point ^ 1, point ^ 2}


def test_before_the_last_wave_nothing_is_decoded_or_done_twice():
    world = job(30)
    world.run()
    assert not repeats(world) and all(task.stripe >= 28 for task in world.begun(Decode))
    assert set(Counter(task.tile for task in world.begun(Check) if task.stripe < 28).values()) == {1}


@pytest.mark.parametrize("point", [0, 5])
def test_a_slow_worker_costs_little_more_than_its_share(point):
    world = job(40)
    slow_down([world.groups[0][point]], 100)
    assert rounds(world) < 1.2 * 40 * 4 / 5


def test_a_laggard_keeps_only_the_product_that_it_has_begun():
    world = job(40, batched=False)
    slow_down(world.groups[0][:1], 100)
    slot = world.job.state.groups[0].members[0]
    world.decide()
    assert slot.queued > 1
    world.job._lateness._give_up_on(next(iter(slot.products.values())))
    left = list(slot.products)
    assert len(left) == 1


def test_a_repeated_product_passes_those_that_wait():
    world = job(60)
    slow_down(world.groups[0][:1], 100)
    world.run()
    orders = [world.begun(Multiply, [spare]) for spare in world.groups[0][4:]]
    assert any(a.priority < 0 < b.priority and a.id > b.id for o in orders for a, b in itertools.pairwise(o))


@BOTH_WAYS
def test_when_all_become_slow_together_few_products_are_repeated(batched):
    world = job(30, groups=8, batched=batched)
    slow_down(world.workers.values(), 7, (8 * world.timing.product_s, math.inf))
    world.run()
    assert repeats(world) < 48  # one for each worker


def test_in_a_crowded_pool_a_worker_that_is_well_keeps_the_tasks_whose_rows_are_queued():
    """N3111."""
    calm, crowded = job(10), job(10)
    crowded.is_crowded = True
    for world in calm, crowded:
        world.groups[0][0].inputs_at = 8 * world.timing.product_s
        world.run()
    assert repeats(calm) and not repeats(crowded)


@pytest.mark.parametrize("fault", [{"stalled_at": 0.3}, {"slowness": 7}], ids=["stalled", "short of CPU"])
def test_a_straggler_is_passed_as_quickly_in_a_crowded_pool(fault):
    calm, crowded = job(10), job(10)
    crowded.is_crowded = True
    for world in calm, crowded:
        vars(straggler := world.groups[0][0]).update(fault)
        if "slowness" in fault:
            world.job._lateness._health.reported(straggler.view.name, 0, cpu_s=1, wall_s=7, now=1e6)
        else:
            world.at(0.3 + SILENT_S, world.job._lateness._health.fell_silent, straggler.view.name)
    assert crowded.run() == calm.run()


def test_a_worker_that_hangs_without_a_sign_is_still_passed_in_a_crowded_pool():
    world = job(40)
    world.is_crowded, world.groups[0][0].inputs_at = True, 1e6
    assert rounds(world) < 1.25 * 40 * 4 / 5


def test_a_pool_that_is_slower_than_its_forecast_soon_stops_repeating():
    world = job(100)
    slow_down(world.workers.values(), 6)
    world.run()
    assert not any(task.priority < 0 and task.stripe > 50 for task in world.begun(Multiply))


def test_no_worker_sets_the_pace_by_which_it_is_judged():
    pace = Pace(guess_s=1, enough=1)
    for _ in range(10):
        pace.observe(100, slot=0)
    pace.update()
    assert pace.usual_s == 1
    pace.observe(2, slot=1)
    pace.update()
    assert pace.usual_s == 2


def test_a_first_task_may_take_time_to_fetch_its_inputs():
    world = job(4)
    for worker in world.workers.values():
        worker.inputs_at = 2 * world.timing.first_fetch_s
    world.run()
    assert not repeats(world)


def sampled_job(samples=100_000, markers=175_000, share=0.05):
    sampling, a = Sampling(bits=90, lam=1, mu=1, lines=(), share=share), cohort(samples, markers)
    request = Request(a=a, b=a, reducer=KinshipReducer(0.0884, within=True), sampling=sampling)
    return Timed(planner.plan(request, pool(6)), pool(6))


@pytest.mark.parametrize("slowness", [1, 4])
def test_a_sampled_task_may_take_time_for_new_bands(slowness):
    """They take longer too where everything is slower than was forecast."""
    world = sampled_job()
    usual_s, start_s = world.timing.product_s, slowness * world.job.remaining_s / 4
    extra_s = 3 * costs.new_bands_s(world.plan, costs.Capacity.of(pool(6)))
    slow_down(world.workers.values(), slowness)
    world.at(start_s, slow_down, world.groups[0][:1], slowness * (1 + extra_s / usual_s))
    world.at(start_s + slowness * usual_s, slow_down, world.groups[0][:1], slowness)
    counts = []
    for when_s in start_s, start_s + 2 * slowness * extra_s:
        world.at(when_s, lambda: counts.append(repeats(world)))
    world.run()
    assert counts[0] == counts[1]


def test_a_sampled_job_waits_for_bands_only_while_it_has_time_to_make_up_for_that():
    """With a million markers, new bands take longer than this whole job. Half of its workers hang."""
    healthy_s, world = sampled_job(20_000, 1_000_000, 0.01).run(), sampled_job(20_000, 1_000_000, 0.01)
    slow_down(world.groups[0][:3], 10_000, between=(healthy_s / 2, math.inf))
    assert world.run() < 3 * healthy_s


@pytest.mark.parametrize(("options", "size"), [({}, 6), ({"scheme": "uncoded"}, 3)], ids=["spare", "uncoded"])
def test_a_worker_that_was_away_gets_its_share_again(options, size):
    world = job(200, size=size, **options)
    worker = world.groups[0][-1]

    def tell(event):
        world.inbox.append(event)

    world.at(1, tell, WorkerDown(worker.view.name, for_good=True))
    world.at(2, tell, WorkerUp(worker.view.name))
    world.run()
    for kind in Multiply, Check:
        assert len(world.begun(kind, [worker])) > 0.7 * len(world.begun(kind)) / size


@BOTH_WAYS
def test_a_worker_whose_tasks_fail_at_once_does_not_draw_all_the_work(batched):
    world = job(40, batched=batched)
    (worker := world.groups[0][0]).failing = True
    assert rounds(world) < 1.2 * 40 * 4 / 5
    assert len(world.begun(Multiply, [worker])) < 30


@pytest.mark.parametrize("spare_lost", [False, True])
def test_a_group_that_is_through_takes_work_from_one_that_is_behind(spare_lost):
    world = job(100, groups=2)
    slow_down(world.groups[1], 2.5)
    if spare_lost:  # its parity is then never dealt
        world.groups[0][5].stalled_at = 0
        world.inbox.append(WorkerDown(world.groups[0][5].view.name))
    assert rounds(world) < 0.8 * 2.5 * 100 * 4 / 6


def test_parity_that_is_never_dealt_does_not_keep_a_textbook_group_from_helping():
    world = job(100, groups=2, basis="lagrange")
    slow_down(world.groups[1], 2.5)
    world.groups[0][5].stalled_at = 0
    world.inbox.append(WorkerDown(world.groups[0][5].view.name))
    world.run()
    assert len({task.stripe for task in world.begun(Multiply, world.groups[0])}) > 110


def test_the_stripes_of_groups_that_are_lost_whole_go_to_the_others():
    world = job(30, groups=3)
    for worker in world.groups[0] + world.groups[1]:
        worker.stalled_at = 0.5
    assert rounds(world) < 1.3 * 90 * 4 / 6


def test_a_point_moves_from_a_worker_that_is_down_to_one_that_the_job_did_not_have():
    world = job(200, reserve=2)
    for worker in world.groups[0][:2]:
        worker.stalled_at = 0
    assert rounds(world) < 1.25 * 200 * 4 / 6


def test_two_of_every_group_that_fall_silent_cost_a_tenth_if_others_are_idle():
    healthy_s, world = job(30, groups=4, reserve=8).run(), job(30, groups=4, reserve=8)
    for number, group in enumerate(world.groups):
        for worker in group[number : number + 2]:
            worker.stalled_at = healthy_s / 3
    assert world.run() < 1.1 * healthy_s


def lend(workers, between):
    for worker in workers:
        worker.lent_between = between


def add_workers(world, count, **view):
    for each in pool(len(world.workers) + count)[-count:]:
        world.workers[each.name] = Worker(replace(each, **view))


def test_workers_that_come_free_join_a_running_job_in_groups():
    world = job(600, pinned=False)
    world.at(1, add_workers, world, 20)
    assert rounds(world) < 0.4 * 600 * 4 / 6
    assert [len(group.present()) for group in world.job.state.groups] == [6] * 4


@pytest.mark.parametrize(
    ("stripes", "pinned", "idle"), [(8, False, True), (200, True, True), (200, False, False)]
)
def test_no_group_joins_a_short_job_or_a_named_code_or_leaves_another_job_for_it(stripes, pinned, idle):
    world = job(stripes, pinned=pinned)
    add_workers(world, 6, idle=idle)
    world.run()
    assert len(world.job.state.slots) == 6


def test_a_job_whose_workers_are_lent_to_a_more_urgent_one_repeats_nothing_and_carries_on():
    world = job(100, groups=2)
    lend(world.workers.values(), (2, 32))
    assert rounds(world) < 1.2 * 100 * 4 / 6 + 30 / world.timing.product_s
    assert not repeats(world)


@pytest.mark.parametrize("stripes", [30, 100])
def test_a_group_that_is_lent_for_long_leaves_all_its_stripes_to_the_others(stripes):
    world = job(stripes, groups=2)
    lend(world.groups[1], (1, 500))
    assert rounds(world) < 1.05 * 2 * stripes * 4 / 6


def test_a_group_that_is_lent_takes_no_stripes_from_the_others():
    world = job(100, groups=2)
    slow_down(world.groups[0], 3)
    quick = world.job.state.groups[1]
    lend(world.groups[1], (0, 500))
    world.inbox.append(Outranked({each.view.name: 500 for each in world.groups[1]}))
    world.decide()
    for queue in quick.queues:
        queue.clear()
    world.run(limit_s=2)
    assert not quick.backlog(4)


def test_a_group_that_was_lent_joins_again():
    world = job(400, groups=2)
    alone_s = 400 * 4 / 6 * world.timing.product_s
    lend(world.groups[1], (1, alone_s))
    assert world.run() < 1.7 * alone_s


def test_one_member_that_is_lent_costs_little_more_than_its_share():
    world = job(40)
    lend(world.groups[0][:1], (0, 500))
    assert rounds(world) < 1.1 * 40 * 4 / 5 and repeats(world)


@pytest.mark.parametrize("basis", ["grid", "lagrange"])
def test_products_do_not_run_far_ahead_of_their_checks(basis):
    world = job(100, basis=basis, timeouts=False)
    world.timing = dataclasses.replace(world.timing, check_s=20 * world.timing.product_s)
    assert world.run(limit_s=math.inf) < math.inf
    # The window, the products in hand when it fills, and the last wave with its decoded tiles.
    assert max(worker.most_held for worker in world.workers.values()) <= 16 + 12 + 4


def test_parity_that_waits_for_the_end_does_not_fill_a_small_window():
    world = job(10, basis="lagrange", memory_bytes=1 << 20)
    world.job._covering.cover = lambda _: None  # which would start it again each time that it stood still
    for worker in world.groups[0][:4]:
        worker.stalled_at = 0
    assert world.run() < math.inf


def test_tasks_that_can_wait_go_with_the_answer_to_a_report():
    world = job(200)
    world.run()
    assert world.calls.total() < 6 * 42


def test_a_tile_counts_without_a_report_from_its_maker():
    world = job(2, timeouts=False)
    for worker in world.workers.values():
        worker.mute = True
    assert world.run() < math.inf
    assert world.job.cpu_s.get("multiply") == pytest.approx(8 * world.timing.product_s, rel=0.1)


@pytest.mark.parametrize("mute", [False, True])
def test_a_stalled_workers_tiles_are_decoded_and_checked(mute):
    """The owner orders each decode. So it needs a timeout only if no worker ever reports a product."""
    world = job(2, timeouts=mute)
    world.groups[0][0].stalled_at = 0
    for worker in world.workers.values():
        worker.mute = mute
    assert world.run() < math.inf and len(world.committed) == 8
    assert mute or any(each.decoded for each in world.committed)


def test_the_spares_divide_the_larger_cohorts_blocks_between_them():
    world = job(6)
    world.run()
    for spare in world.groups[0][4:]:
        checks = [task for task in world.begun(Check, [spare]) if task.stripe < 4]
        assert len({task.source.point % 2 for task in checks}) == 1


@BOTH_WAYS
@pytest.mark.parametrize(("stripes", "groups"), [(1, 1), (2, 1), (6, 1), (30, 1), (6, 8), (30, 8)])
def test_nothing_is_checked_twice_when_nobody_is_late(stripes, groups, batched):
    """Precautions are handed out in the last wave, but none of their checks or decodes begins."""
    world = job(stripes, groups=groups, batched=batched)
    world.run()
    assert sorted(task.tile for task in world.begun(Check)) == sorted(world.plan.tiles)
    assert not world.begun(Decode)


def test_members_leave_the_checks_to_prompt_spares():
    world = job(6)
    world.run()
    assert {task.source.slot for task in world.begun(Check, world.groups[0][:4])} <= {4, 5}


def test_idle_members_take_over_the_checks_that_pile_up_on_the_spares():
    world = job(6, timeouts=False)
    slow_down(world.groups[0][4:], 12)
    assert rounds(world) < 9
    grid = world.groups[0][:4]
    makers = [{task.source.slot for task in world.begun(Check, [worker])} - {4, 5} for worker in grid]
    # Each helps the member with which it shares a block of B, the larger cohort.
    assert makers == [{2}, {3}, {0}, {1}]


def test_a_last_decoder_can_do_with_replies_that_were_still_being_made():
    world = job(1, basis="lagrange", timeouts=False)
    world.run()
    assert len(min(world.begun(Decode), key=lambda task: task.id).replies) == 6


def test_a_wide_code_passes_a_stalled_checker_without_a_timeout():
    request = Request(a=cohort(900), b=cohort(900, name="b"), p=5, q=5, workers=29, basis="lagrange")
    plan = replace(planner.plan(request, pool(29)), block_shape=(60, 60), stripe_bands=(3, 3))
    world = Timed(plan, pool(29), timeouts=False)
    fetch, struck = world.fetch, []

    def stall_the_first_checker(worker, task):
        if isinstance(task, Check) and not struck:
            struck.append(worker)
            worker.stalled_at = world.now
        fetch(worker, task)

    world.fetch = stall_the_first_checker
    assert world.run() < math.inf and struck


def test_the_replicated_baseline_passes_a_stalled_maker_at_once():
    world = job(1, size=3, scheme="replicated", timeouts=False)
    world.job._covering.cover = lambda _: None
    world.groups[0][0].stalled_at = 0
    world.run(limit_s=1.5 * world.timing.product_s)
    assert any(len(each) == 2 for each in world.made)


def test_silent_workers_are_passed_at_once_however_many_they_are():
    world = job(3, groups=8)
    for group in world.groups:
        group[0].stalled_at = group[4].stalled_at = 0.05
    assert rounds(world) < 5


def test_a_job_with_seconds_to_go_repeats_nothing_for_workers_that_answer_late():
    """Workers do that while they fetch their first inputs, and repeats would give them more to fetch."""
    world = job(60)
    for turn, name in enumerate(world.workers):
        world.at(0.2 + 0.1 * turn, lambda name: world.inbox.append(WorkerSilent(name)), name)
    assert 4 < world.run() < 10 and not repeats(world)


def test_a_wide_codes_decoders_are_given_time_to_connect():
    request = Request(a=cohort(2000, 9000), b=cohort(2000, 9000, name="b"), p=16, q=16, workers=300)
    world = Timed(planner.plan(request, pool(300)), pool(300))
    world.timing = dataclasses.replace(world.timing, check_s=4.0)  # half of that is for decoding
    world.run()
    assert len(world.begun(Decode)) <= len(world.plan.tiles) + 4  # with the precautions at the end


def narrow_job(check_share):
    """Its products take milliseconds, and a check this share of one."""
    workers = pool(6, cores=5)
    sides = {"a": cohort(100_000, 512), "b": cohort(100_000, 512, name="b")}
    plan = planner.plan(Request(**sides, reducer=AboveReducer(1e9)), workers)
    world = Timed(replace(plan, block_shape=(1024, 1024)), workers)
    world.timing = dataclasses.replace(world.timing, check_s=check_share * world.timing.product_s)
    return world, len(world.plan.tiles) / 30


def test_workers_with_quick_products_report_before_they_run_out():
    world, ideal = narrow_job(0.01)
    assert rounds(world) < 1.04 * ideal


def test_all_members_check_if_the_spares_could_not_keep_up():
    world, ideal = narrow_job(1)
    assert rounds(world) < 1.5 * ideal
