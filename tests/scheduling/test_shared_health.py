"""What one job finds out about a worker, the next ones know."""

import math

import pytest
from msgspec.structs import replace

from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.protocol.tasks import Outcome
from kinmul.scheduling.health import LONGEST_AVOIDED_S, Health
from kinmul.scheduling.job import JobScheduler
from kinmul.scheduling.policies.probing import LANDMARKS, Probing
from tests.scheduling.examples import cohort, pool
from tests.scheduling.timed import Timed

POOL = pool(48)
PLAN = replace(planner.plan(Request(a=cohort(2000), b=cohort(2000, name="b")), POOL[:24]), pinned=True)
EVERY_S = 0.5
AILMENTS = {"fails": {"failing": True}, "hangs": {"slowness": 1e6}}


class Jobs:
    """Small ones on one panel, one after another. The first one's first worker may be sick."""

    def __init__(self):
        self.health, self.now = Health(), 0.0
        self.victim = Timed(PLAN, POOL).groups[0][0].view.name

    def run(self, sick=(), limit_s=30, **ailment):
        views = [replace(each, slow=self.health.is_unwell(each.name, self.now)) for each in POOL]
        world = Timed(PLAN, views, health=self.health)
        world.now = world.job.state.now = self.now
        for name in sick:
            vars(world.workers[name]).update(ailment)
        self.ended = world.run(self.now + limit_s) < math.inf
        self.now += EVERY_S
        return world

    def uses_victim(self, **ailment):
        world = self.run([self.victim], **ailment)
        assert self.ended
        return any(each.view.name == self.victim for group in world.groups for each in group)


@pytest.mark.parametrize("ailment", AILMENTS)
def test_few_jobs_meet_a_sick_worker_and_it_is_used_again_when_it_has_recovered(ailment):
    jobs = Jobs()
    assert sum(jobs.uses_victim(**AILMENTS[ailment]) for _ in range(60)) <= 7
    after = [jobs.uses_victim() for _ in range(round(LONGEST_AVOIDED_S / EVERY_S) + 4)]
    assert all(after[-3:])


def test_a_sound_pool_has_nobody_unwell():
    jobs = Jobs()
    for _ in range(5):
        assert jobs.uses_victim() and not jobs.health.unwell(jobs.now)


def test_a_job_whose_tasks_fail_everywhere_holds_that_against_nobody():
    jobs = Jobs()
    jobs.run([each.name for each in POOL], limit_s=3, failing=True)
    assert not jobs.ended and not jobs.health.unwell(0)


def test_probes_grow_only_as_the_workers_do_and_still_find_those_that_are_cut_off():
    state = JobScheduler("job", 1, PLAN, (), workers := pool(1000), 0).state
    probing, cut = Probing(state), {each.name for each in workers[::3]}
    state.now = 100
    probing.look(failed_links=3)
    assert sum(len(slot.probe.slots) for slot in state.slots) < 2 * LANDMARKS * len(workers)
    for slot in state.slots:
        reached = (at for at in slot.probe.slots if not {slot.name, state.slots[at].name} & cut)
        probing.ended(slot, Outcome("job", 1, slot.probe.id, "done", used=tuple(reached)))
    assert probing.look(failed_links=3) and probing.left_out == cut
