"""A job says when it should end, and why it is slow."""

import pytest

from kinmul.planning import costs
from kinmul.planning.plan import Request
from kinmul.planning.planner import plan
from kinmul.protocol.tasks import Usage
from kinmul.scheduling.outlook import Outlook
from tests.scheduling.examples import cohort, pool
from tests.scheduling.timed import Timed

POOL = pool(12)
PLAN = plan(Request(a=cohort(25_000), b=cohort(25_000, name="b")), POOL)


class Watched(Timed):
    """Keeps what the outlook said at each half second."""

    def __init__(self, lag_s=0.0, earlier_s=0.0, held_s=0.0, usage=lambda _: Usage(working=0.5)):
        super().__init__(PLAN, POOL)
        self.outlook = Outlook(self.job.state, HEALTHY_S, costs.tile_count(PLAN), earlier_s, held_s)
        self.said, self.lag_s, self.usage = [], lag_s, usage
        self.at(0.5, self.look)

    def look(self):
        fetching = [Usage(inputs=1) for each in self.workers.values() if self.now < each.inputs_at]
        self.outlook.look(self.lag_s, fetching or [self.usage(self.now)])
        self.said.append((self.now, self.outlook.seconds_left, self.outlook.slow_because))
        self.at(0.5, self.look)

    def impair(self, count=12, **how):
        for worker in list(self.workers.values())[:count]:
            vars(worker).update(how)
        return self


HEALTHY_S = Timed(PLAN, POOL).run()


@pytest.mark.parametrize("slowness", [1, 3])
def test_the_time_left_follows_the_pace_whatever_was_forecast(slowness):
    job = Watched().impair(slowness=slowness)
    took_s = job.run()
    assert all(abs(now + left - took_s) < 0.2 * took_s for now, left, _ in job.said if now > took_s / 2)
    assert (job.outlook.slow_because is None) == (slowness == 1)
    assert slowness > 1 or not any(because for _, _, because in job.said)
    assert job.outlook.unhindered_s == pytest.approx(took_s, rel=0.05)


@pytest.mark.parametrize(
    ("count", "how", "words"),
    [
        (12, {"lent_between": (1, HEALTHY_S)}, "more urgent jobs"),
        (12, {"inputs_at": HEALTHY_S}, "fetch their genotypes"),
        (8, {"stalled_at": 1}, "8 of its 12 workers have stopped answering"),
    ],
)
def test_the_cause_is_named_while_the_job_runs_and_after_it_has_ended(count, how, words):
    job = Watched().impair(count, **how)
    job.run()
    assert words in next(because for _, _, because in job.said if because)
    assert words in job.outlook.slow_because and job.outlook.unhindered_s is None


def test_a_lagging_coordinator_and_a_takeover_are_named():
    lagging, taken_over = Watched(lag_s=1), Watched(earlier_s=60)
    for job in lagging.impair(slowness=2), taken_over:
        job.run()
    assert "has been overloaded" in lagging.outlook.slow_because
    assert "interrupted" in taken_over.outlook.slow_because


@pytest.mark.parametrize(
    ("usage", "words"),
    [
        (Usage(working=0.25, starved=0.75), "ran other programs 75% of the time"),
        (Usage(working=0.4, starved=0.3, disk=0.6), "disks have been slow"),
        (Usage(working=0.4, starved=0.05), "no measured wait explains the delay"),
    ],
)
def test_only_what_the_workers_have_measured_is_blamed(usage, words):
    job = Watched(usage=lambda _: usage).impair(slowness=3)
    job.run()
    assert (
        all(words in because for _, _, because in job.said if because) and words in job.outlook.slow_because
    )


def test_a_brief_wait_is_not_blamed_for_a_long_delay():
    job = Watched(usage=lambda now: Usage(inputs=1) if now < 1.2 else Usage(working=1)).impair(slowness=3)
    job.run()
    assert "its forecast was too low" in job.outlook.slow_because


def test_a_job_that_waited_for_its_turn_says_so_and_teaches_the_forecasts_nothing():
    job = Watched(earlier_s=30, held_s=30)
    job.run()
    assert job.outlook.slow_because == "its workers have had to do more urgent jobs first, for 30.0 s"
    assert job.outlook.unhindered_s is None
