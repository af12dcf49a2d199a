"""Shares of a pool that always works on the job of the lowest rank."""

from collections import Counter
from dataclasses import dataclass

import pytest

from kinmul.scheduling import fairness

RATE, STEP_S = 1e14, 0.05


@dataclass(eq=False)
class Job:
    user: str
    work: float
    rank: float
    accepted_at: float
    done: float = 0


def served(
    habits: dict[str, tuple[float, int, float]], seconds: float, counted_from: float
) -> dict[str, float]:
    """From its own start on, each researcher keeps so many jobs of one size unfinished."""
    jobs: list[Job] = []
    finished: list[Job] = []
    steps: Counter[str] = Counter()
    for step in range(round(seconds / STEP_S)):
        now = step * STEP_S
        for user, (start, count, work) in habits.items():
            while now >= start and len(own := [job.work for job in jobs if job.user == user]) < count:
                head = min(jobs, key=lambda job: job.rank, default=None)
                latest = [job for job in finished[-40:] if head and job.accepted_at > head.accepted_at]
                passed = [(job.rank, job.work) for job in latest if job.user == user]
                rank = fairness.rank(now, work, own, RATE, head and (head.rank, head.work), passed)
                jobs.append(Job(user, work, rank, now))
        first = min(jobs, key=lambda job: job.rank)
        first.done += RATE * STEP_S
        steps[first.user] += now >= counted_from
        if first.done >= first.work:
            finished.append(jobs.pop(jobs.index(first)))
    return {user: count / steps.total() for user, count in steps.items()}


@pytest.mark.parametrize(
    "other", [(0, 100, 1e13), (0, 100, 2e14), (0, 5, 1e13), (0, 1, 1e13), (0, 5, 1e15)], ids=str
)
def test_two_researchers_get_equal_shares_whatever_the_number_and_size_of_their_jobs(other):
    assert served({"one": (0, 5, 2e14), "other": other}, 400, 0)["one"] == pytest.approx(0.5, abs=0.08)


def test_whoever_had_the_pool_alone_owes_nothing_and_has_no_credit():
    shares = served({"early": (0, 20, 1e14), "late": (200, 20, 1e14)}, 300, 200)
    assert shares["late"] == pytest.approx(0.5, abs=0.05)


def test_one_large_job_is_not_starved_by_a_stream_of_small_ones():
    assert served({"large": (0, 1, 1e15), "small": (0, 10, 1e13)}, 100, 0)["large"] > 0.4


def test_small_jobs_pass_large_ones_and_batches_but_a_large_job_gets_its_turn():
    rate, small, large = 1e14, 1e12, 1e15
    big = fairness.rank(0, large, [], rate)
    assert fairness.rank(5, small, [large], rate) < big
    assert fairness.rank(5, small, [], rate) < fairness.rank(0, small, [small] * 100, rate)
    assert fairness.rank(big, small, [], rate) > big


def test_a_tiny_job_during_anothers_batch_does_not_put_its_researcher_behind_afterwards():
    """N370."""
    tiny, medium, long = 1e11, 1e14, 1e18
    running = fairness.rank(0, long, [], RATE), long
    last_of_batch = fairness.rank(1, medium, [medium] * 100, RATE, running), medium
    first = fairness.rank(101, tiny, [], RATE, last_of_batch), tiny
    second = fairness.rank(110, tiny, [], RATE, running, [first], tiny)
    assert (
        fairness.rank(110, tiny, [], RATE, running) < second < fairness.rank(110, medium, [], RATE, running)
    )


def test_one_job_after_another_passes_a_large_one_with_no_more_than_its_work():
    small, large, passed = 1e13, 1e15, []
    running = fairness.rank(0, large, [], RATE), large
    while (rank := fairness.rank(1, small, [], RATE, running, passed[-20:], small * len(passed))) < running[
        0
    ]:
        passed.append((rank, small))
        assert small * len(passed) <= large
    assert len(passed) > 20


def test_a_tiny_job_passes_one_that_has_run_for_a_hundred_times_its_forecast():
    """N1132. The job has the whole pool, and was forecast to need it for a second."""
    tiny, running = 1e11, (fairness.rank(0, RATE, [], RATE), RATE)
    for now in range(1, 101):
        running = fairness.moved(running, now * RATE, RATE)
        assert fairness.rank(now, tiny, [], RATE, running) < running[0]


def test_a_job_that_has_outgrown_its_forecast_gets_its_turn_no_later_than_if_that_had_been_right():
    running = fairness.moved((fairness.rank(0, RATE, [], RATE), RATE), 100 * RATE, RATE)
    assert running[0] == pytest.approx(fairness.rank(0, 100 * RATE, [], RATE))
    assert fairness.moved(running, 100 * RATE, RATE) == running, "it waits, and so its rank stands still"
