"""Machines that answer the coordinator, but are cut off from other workers or have a hung or a full disk."""

import itertools
import multiprocessing
from collections import Counter

import pytest
from msgspec.structs import replace

from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.protocol.tasks import Fault, Multiply, Outcome
from kinmul.scheduling.health import Health
from kinmul.scheduling.job import JobScheduler
from kinmul.scheduling.policies.lateness import HUNG_S, STUCK_S
from kinmul.worker.peers import TRICKLE_TIMEOUTS
from tests.scheduling.examples import cohort, pool
from tests.scheduling.lasting import AILMENTS, CUTS, DISKS, FLAKY, LIES, RAISES, Lasting, simulate
from tests.scheduling.simulator import MISREAD, Broken, Worker, any_plan

BASES = pytest.mark.parametrize("basis", ["lagrange", "grid"])


class Calm(Lasting):
    """Nothing goes wrong but the ailment of the first `sick` machines. No hung task is waited out."""

    limit_s = HUNG_S

    def __init__(self, seed, ailment, *, machines, each, sick, p, q, basis, stripes=3):
        self.views, self.given = pool(machines * each, per_machine=each), Counter()
        a, b = cohort(stripes * p * 128), cohort(q * 128, name="b")
        workers = min(len(self.views), p * q + 2) if basis == "grid" else len(self.views)
        plan = planner.plan(Request(a=a, b=b, p=p, q=q, workers=workers, basis=basis), self.views)
        plan = replace(plan, block_shape=(128, 128), stripe_bands=(p, q) if basis == "grid" else (1, 1))
        super().__init__(seed, choose_plan=lambda _: plan)
        self.loss = self.lent = self.store_back_at = 0
        self.committed, workers = {}, list(self.workers.values())
        for machine in self.draw.sample(range(machines), sick):
            self.afflict(part := workers[machine * each : (machine + 1) * each], ailment)
            for worker in part:
                worker.vice = FLAKY * (ailment == FLAKY)

    def _hire(self, draw):
        rate = 10 * 128 * 128 * self.plan.markers
        workers = [Worker(replace(view, rate=rate), slowness=1) for view in self.views]
        self.domains = {each: each.view.machine for each in workers}
        return {each.view.name: each for each in workers}

    def stir(self):
        pass

    def is_stormy(self):
        return False

    def attempt(self, worker, task, roster):
        if (worker, worker.epoch, task.id) not in self.began:
            self.given[worker] += 1 + len(getattr(task, "following", ()))  # in stripes
        return super().attempt(worker, task, roster)


def ends(world):
    try:
        world.run()
    except Broken as error:
        if "never ended" not in str(error) and "the job failed" not in str(error):
            raise
    return world.done


def test_every_promise_holds_through_schedules_with_lasting_faults():
    with multiprocessing.get_context("fork").Pool(4) as processes:
        seen = sum(processes.imap(simulate, range(200), 4), Counter())
    assert all(seen[ailment] >= 10 for ailment in (*AILMENTS, RAISES, FLAKY)), seen


@BASES
@pytest.mark.parametrize("ailment", AILMENTS)
def test_a_job_ends_without_one_of_three_machines(ailment, basis):
    """Under a textbook code it may be the only one that has not replied, and so the only independent one."""
    side, each = (2, 2) if basis == "grid" else (3, 5)
    for seed in range(3):
        assert ends(Calm(seed, ailment, machines=3, each=each, sick=1, p=side, q=side, basis=basis))


@pytest.mark.parametrize("ailment", CUTS)
def test_a_cut_off_worker_does_not_remake_its_own_tile_for_ever(ailment):
    for seed in range(6):
        assert ends(Calm(seed, ailment, machines=3, each=1, sick=1, p=1, q=2, basis="grid", stripes=8))


@pytest.mark.parametrize("ailment", DISKS)
def test_the_only_independent_machine_does_not_keep_every_check(ailment):
    for seed in range(6):
        world = Calm(seed, ailment, machines=3, each=8, sick=1, p=1, q=2, basis="lagrange")
        world.limit_s = STUCK_S
        assert ends(world)


@pytest.mark.parametrize("ailment", ["cut off", "cannot be fetched from"])
def test_a_large_code_spares_as_many_cut_off_workers_as_it_tolerates(ailment):
    assert ends(Calm(0, ailment, machines=24, each=1, sick=8, p=4, q=4, basis="lagrange"))


@BASES
def test_stuck_workers_do_not_keep_all_of_a_tiles_places(basis):
    for seed in 2, 4, 7:
        assert ends(Calm(seed, "disk hangs", machines=8, each=1, sick=6, p=1, q=2, basis=basis))


def test_a_job_does_not_wait_out_the_hung_disks_of_ten_machines_of_twelve():
    for seed in range(100):
        assert ends(Calm(seed, "disk hangs", machines=12, each=1, sick=10, p=2, q=2, basis="grid"))


def nearly_all(seed, ailment, basis="lagrange"):
    return Calm(seed, ailment, machines=25, each=1, sick=23, p=1, q=2, basis=basis)


@BASES
@pytest.mark.parametrize("timeouts", [1, TRICKLE_TIMEOUTS])
def test_the_only_two_workers_that_reach_each_other_are_soon_found(timeouts, basis):
    for seed in 0, 5, 15:
        world = nearly_all(seed, "cut off", basis)
        world.timeouts, world.limit_s = timeouts, 300
        assert ends(world)


def test_so_are_two_among_more_workers_than_a_round_has_landmarks():
    for seed in range(2):
        world = Calm(seed, "cut off", machines=80, each=1, sick=78, p=1, q=2, basis="grid")
        world.limit_s = 7200
        assert ends(world)


def test_workers_that_a_probe_found_cut_off_are_used_again_when_their_links_are_mended():
    world = Calm(0, "cut off", machines=25, each=1, sick=23, p=1, q=2, basis="grid", stripes=300)
    world.limit_s = 3600
    for each in world.workers.values():
        each.slowness = 20

    def mend():
        if world.owners[-1].job._probing.left_out:
            world.cuts.clear()
        else:
            world.at(1, mend)

    world.at(1, mend)
    assert ends(world) and not world.cuts
    assert not any(slot.cut_off for slot in world.owners[-1].job.state.slots)


@pytest.mark.parametrize("ailment", ["disk hangs", "all tasks hang"])
def test_hung_workers_are_not_tried_a_few_at_a_time_after_an_outage_of_the_store(ailment):
    """The outage makes the sound workers the last to have failed."""
    for seed in range(3):
        world = nearly_all(seed, ailment)
        world.store_back_at, world.limit_s = 40, 4 * HUNG_S
        assert ends(world)


def test_a_single_tile_does_not_wait_for_hung_disks_four_by_four():
    for seed in range(3):
        world = Calm(seed, "disk hangs", machines=60, each=1, sick=58, p=1, q=2, basis="lagrange", stripes=1)
        world.limit_s = 6 * HUNG_S
        assert ends(world)


def test_workers_whose_tasks_raise_are_passed_over_in_every_stripe():
    worlds = [nearly_all(seed, RAISES) for seed in range(8)]
    assert all(map(ends, worlds)) and max(world.now for world in worlds) < 4.5


@BASES
@pytest.mark.parametrize("ailment", LIES)
def test_a_job_ends_though_most_sources_keep_their_pieces(ailment, basis):
    for seed in range(3):
        world = Calm(seed, ailment, machines=8, each=1, sick=6, p=1, q=2, basis=basis)
        world.limit_s = 900
        assert ends(world)


def test_a_product_that_is_rightly_long_in_coming_counts_against_nobody():
    class Slow(Calm):
        def multiply(self, *arguments):
            return super().multiply(*arguments) if self.now > 100 else None

    world, strikes = Slow(0, None, machines=4, each=1, sick=0, p=1, q=2, basis="grid", stripes=1), []
    world.at(99, lambda: strikes.append(len(next(iter(world.owners[-1].job.state.stripes)).strikes)))
    assert ends(world) and strikes == [0]


def test_a_late_report_that_a_product_was_coming_counts_against_nobody():
    class Held(Calm):
        """The product is made at 45 s. Every checker's report is held up until 70 s."""

        def multiply(self, *arguments):
            return super().multiply(*arguments) if self.now > 45 else None

        def hear(self, worker, outcome):
            until = 70 if outcome.faults else 71
            if self.now < until and not isinstance(worker.tasks.get(outcome.task), Multiply):
                return self.at(until - self.now + 0.001, self.hear, worker, outcome)
            return super().hear(worker, outcome)

    world, stripes = Held(0, None, machines=4, each=1, sick=0, p=1, q=2, basis="grid", stripes=1), []
    world.at(39, lambda: stripes.append(next(iter(world.owners[-1].job.state.stripes))))
    assert ends(world) and world.now > 70 and not stripes[0].strikes


def test_the_machine_that_a_dispute_needs_is_not_left_out_for_ever():
    """One that misreads shares an island with a worker of the second machine, and the third is outside."""

    class AsFirstDrawn(Lasting):
        ailments = *CUTS, *DISKS

    world = AsFirstDrawn(75900, choose_plan=any_plan)
    world.draw.random()
    assert ends(world)
    assert {each.vice for each in world.sick} == {"", MISREAD}, "the seed's world has changed"


@BASES
def test_a_job_ends_without_a_source_that_sends_only_a_trickle(basis):
    for seed in range(4):
        world = Calm(seed, "cannot be fetched from", machines=4, each=1, sick=1, p=1, q=2, basis=basis)
        world.timeouts, world.limit_s = TRICKLE_TIMEOUTS, 1800
        assert ends(world)


@BASES
def test_a_job_ends_without_a_source_whose_pieces_are_always_gone(basis):
    class Forgetful(Calm):
        def fetch(self, worker, source, roster):
            holder = self.workers[roster[source.slot]]
            if self.domains[holder] == "m0" and holder is not worker:
                return Fault(source.task, "gone")
            return super().fetch(worker, source, roster)

    for (machines, each), seed in itertools.product([(3, 2), (6, 1)], range(2)):
        assert ends(
            Forgetful(seed, None, machines=machines, each=each, sick=0, p=2, q=2, basis=basis, stripes=6)
        )


def test_small_jobs_together_catch_a_worker_that_damages_all_that_it_receives():
    health, caught = Health(), set()
    for seed in range(12):
        world = Calm(seed, None, machines=3, each=1, sick=0, p=1, q=2, basis="lagrange", stripes=1)
        world.health, world.workers["w0"].vice = health, "mishear"
        assert ends(world)
        caught |= world.quarantined
    assert caught == {"w0"}


def test_errors_of_recruits_from_two_sick_machines_do_not_fail_a_job_that_two_others_can_do():
    views = pool(8, per_machine=2)
    plan = planner.plan(Request(a=cohort(16), b=cohort(16, name="b"), p=2, q=2, workers=6), views)
    job = JobScheduler("job", 1, plan, (), views, 0)
    for view in list(job.state.reserve):
        job.state.recruit(view)
    for now in range(30):  # the sound workers happen to have no task at any of these moments
        for slot in job.state.slots:
            slot.products.clear()
            slot.tile_tasks.clear()
        job.state.now = now
        for name in "w0", "w1", "w2", "w3":
            job._troubles.note(job.state.by_name[name], Outcome("job", 1, 0, "error", detail="no thread"))
    assert job.failure is None


def test_one_workers_errors_fail_no_job_on_one_machine_while_the_others_wait_for_the_store():
    world = Lasting(13546)
    assert ends(world)
    assert world.store_back_at and [*world.sick.values()] == [RAISES], "the seed's world has changed"


def test_a_worker_with_a_full_disk_gets_few_tasks():
    world = Calm(0, "disk full", machines=3, each=1, sick=1, p=1, q=2, basis="grid", stripes=300)
    assert ends(world)
    assert world.given[next(iter(world.sick))] < len(world.plan.tiles) / 6


def test_a_long_job_does_without_a_worker_that_is_cut_off():
    world = Calm(0, "cut off", machines=3, each=1, sick=1, p=1, q=2, basis="grid", stripes=24)
    for each in world.workers.values():
        each.slowness = 8
    world.health, [worker] = Health(), world.sick
    assert ends(world)
    assert [slot.name for slot in world.owners[-1].job.state.slots if slot.cut_off] == [worker.view.name]
    assert world.health.unwell(world.now) == [worker.view.name]


@pytest.mark.parametrize("probes_end", [True, False])
def test_a_worker_is_used_again_when_its_link_is_mended(probes_end):
    world = Calm(0, "cut off", machines=3, each=1, sick=1, p=1, q=2, basis="grid", stripes=250)
    if not probes_end:
        world.probe = lambda *_: None
    world.limit_s, [worker] = 900, world.sick
    for each in world.workers.values():
        each.slowness = 8

    def mend():
        assert world.owners[-1].job.state.by_name[worker.view.name].cut_off
        world.cuts.clear()
        world.given.clear()

    world.at(40, mend)
    assert ends(world) and not world.cuts and world.given[worker] > 10


@BASES
@pytest.mark.parametrize(
    ("ailment", "reason"), [("cut off", "gets no answer"), ("disk hangs", "may hang"), ("disk full", "space")]
)
def test_a_job_that_cannot_do_without_the_machine_says_why_it_waits_and_ends_when_that_is_mended(
    ailment, reason, basis
):
    world = Calm(0, ailment, machines=2, each=2, sick=1, p=1, q=2, basis=basis)
    world.limit_s, world.store_back_at = 900, 2  # an earlier trouble must not stay in the report

    def mend():
        assert reason in world.owners[-1].job.waiting_for
        world.cuts, world.sick = set(), {}

    world.at(200, mend)
    assert ends(world) and not world.sick


@BASES
@pytest.mark.parametrize(("machines", "each", "sick"), [(3, 3, 1), (9, 1, 3), (4, 3, 2)])
def test_a_job_outlasts_machines_whose_tasks_raise_while_the_others_take_long(machines, each, sick, basis):
    world = Calm(0, RAISES, machines=machines, each=each, sick=sick, p=1, q=3, basis=basis)
    world.limit_s = 3600
    for worker in world.workers.values():
        worker.slowness = 1 if worker in world.sick else 200
    assert ends(world)


@BASES
def test_a_job_fails_if_its_tasks_raise_on_every_machine(basis):
    world = Calm(0, RAISES, machines=3, each=2, sick=3, p=2, q=2, basis=basis)
    assert not ends(world) and world.owners[-1].job.failure == "can't start new thread"


def test_a_tile_that_makes_its_checkers_raise_is_made_by_another_machine():
    class Poisoned(Calm):
        def check(self, worker, task, roster):
            if self.domains[self.workers[roster[task.source.slot]]] == "m0":
                return {"status": "error", "detail": "SystemError"}
            return super().check(worker, task, roster)

    assert ends(Poisoned(0, None, machines=3, each=2, sick=0, p=2, q=2, basis="grid"))


@BASES
@pytest.mark.parametrize("machines", [2, 4])
def test_a_machine_that_damages_some_replies_gets_no_sound_worker_quarantined(machines, basis):
    """The simulator fails if it does. On two machines nobody can be blamed, but the job must end."""
    caught = 0
    for seed in range(4):
        world = Calm(seed, FLAKY, machines=machines, each=2, sick=1, p=1, q=2, basis=basis, stripes=20)
        assert ends(world)
        caught += bool(world.quarantined)
    assert caught or machines == 2
