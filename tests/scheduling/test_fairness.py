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


def overloaded(arrivals: list[tuple[float, str, float]], speed: float) -> list[tuple[Job, float]]:
    """Each job with its seconds, on a pool that has only `speed` times the rate that the ranks count on."""
    jobs: list[Job] = []
    ended: list[tuple[Job, float]] = []
    now, arrivals = 0.0, sorted(arrivals, reverse=True)
    while jobs or arrivals:
        while arrivals and arrivals[-1][0] <= now:
            _, user, work = arrivals.pop()
            head = min(jobs, key=lambda job: job.rank, default=None)
            oldest = min((job.accepted_at for job in jobs), default=now)
            passed = [
                (job.rank, job.work) for job, _ in ended if job.user == user and job.accepted_at > oldest
            ]
            own = [job.work for job in jobs if job.user == user]
            rank = fairness.rank(now, work, own, RATE, head and (head.rank, head.work), passed[-40:])
            jobs.append(Job(user, work, rank, now))
        now += STEP_S
        if first := min(jobs, key=lambda job: job.rank, default=None):
            first.done += speed * RATE * STEP_S
            if first.done >= first.work:
                jobs.remove(first)
                ended.append((first, now - first.accepted_at))
    return ended


def test_small_jobs_pass_also_when_the_pool_is_far_behind_the_ranks():
    """N3110. Each medium job takes a second, and three come in that time."""
    medium = [(number / 3, f"m{number % 30}", 2e13) for number in range(180)]
    small = [(second + 0.1, f"s{second % 10}", 5e11) for second in range(60)]
    ended = overloaded(medium + small, speed=0.2)
    assert max(seconds for job, seconds in ended if job.user.startswith("s")) < 1.5


def test_a_large_job_gets_its_turn_in_an_overload_that_goes_on():
    """Ten researchers may each pass it with as much work as it has, which takes the pool ten seconds."""
    stream = [(number / 5, f"s{number % 10}", 1e13) for number in range(1500)]
    ended = overloaded([(1, "large", 2e14), *stream], speed=0.2)
    assert next(seconds for job, seconds in ended if job.user == "large") < 11 * 10 + 10


def test_overdue_jobs_of_one_size_keep_their_order():
    """Otherwise the clock could stand still, and a job that is queued would never become the most urgent."""
    overdue = fairness.rank(0, 1e12, [], RATE), 1e12
    assert fairness.rank(100, 1e12, [], RATE, overdue) == pytest.approx(2 * overdue[0])
