"""The allocator's promises, in random histories."""

import pytest

from kinmul.budgets import PATIENCE_S, SOON_S, Allocator, Ask, Expiring, Room, Survey
from tests.budgets.simulator import CAPACITY, DAY_S, LARGEST, Store


def crowd(store, steps):
    """Answers of any size arrive, while cohorts come and go and users delete some of their tables."""
    draw = store.draw
    for _ in range(steps):
        if draw.random() < 0.15:
            store.submit(int(1.2 * LARGEST * draw.random() ** 3) + 10, sparse=True)
        if draw.random() < 0.1:
            store.submit(int(LARGEST * draw.random() ** 5) + 10)
        if draw.random() < 0.05:
            store.upload(draw.randrange(CAPACITY // 3))
        if store.cohorts and draw.random() < 0.05:
            store.cohorts.pop(draw.randrange(len(store.cohorts)))
        for job in [job for job in store.jobs if job.state == "done" and draw.random() < 0.1]:
            store.delete(job)
        store.step(draw.choice([1, 30, 600]))


@pytest.mark.parametrize("keep_s", [None, 600, 3 * DAY_S])
@pytest.mark.parametrize("lag_s", [0, 45])
def test_every_job_that_fits_alone_ends_and_none_fails(keep_s, lag_s):
    restarts = 0
    for seed in range(25):
        crowd(store := Store(seed, keep_s, lag_s, crashes=0.1), 150)
        for _ in range(1500):  # the cohorts stay, and users delete their tables
            for job in [job for job in store.jobs if job.state == "done"]:
                store.delete(job)
            store.step(3000)
            most = CAPACITY - sum(store.cohorts) - CAPACITY // 10
            if not (left := [job for job in store.jobs if job.size <= min(most, LARGEST)]):
                break
        assert not left, f"seed {seed}"
        assert all(job.size > LARGEST for job in store.all_jobs if job.state == "failed"), f"seed {seed}"
        restarts += sum(job.restarts for job in store.all_jobs)
    assert restarts > 25, "these histories no longer make jobs start again"


@pytest.mark.parametrize("size", [500_000, 650_000, LARGEST])
@pytest.mark.parametrize("keep_s", [SOON_S // 2, DAY_S // 2, 30 * DAY_S])
@pytest.mark.parametrize("sparse", [False, True])
def test_a_large_job_starts_within_the_stated_time_and_small_ones_never_wait(size, keep_s, sparse):
    """The others would keep the store two thirds full. A step takes a hundredth of a lifetime."""
    step_s, patience_s = keep_s / 100, PATIENCE_S * (keep_s > SOON_S)
    for seed in range(3):
        store, large, small = Store(seed, keep_s, lag_s=min(45, step_s), crashes=0.02), None, []
        store.upload(50_000)
        while not (large and large.started_at):
            if sum(job.state == "queued" for job in store.jobs) < 20:
                store.submit(store.draw.randrange(13_000) + 10, sparse)
            small.append(store.submit(8))
            if not large and store.now > 1.2 * keep_s:
                large = store.submit(size)
            store.step(step_s)
            # The jobs that were running when its turn began take up to eight steps more.
            assert not large or store.now - large.accepted_at <= patience_s + keep_s + 15 * step_s
        waits = [(job.started_at or store.now) - job.accepted_at for job in small]
        assert max(waits) <= 5 * step_s  # crashes only


def test_a_growing_answer_seldom_has_to_ask():
    budget, asks = 1, 0
    for size in range(1, 10_000):
        if size > budget:
            allocator = Allocator(Survey(Room(CAPACITY, CAPACITY - budget, CAPACITY - budget), 0))
            budget, asks = allocator.grow(Ask("job", size, 0, budget, granted_at=0), headroom=True), asks + 1
    assert asks < 15


def test_no_more_jobs_start_again_than_must_and_those_with_least_to_lose():
    oldest = Ask("oldest", 500, 0, has=100, stopped=True)
    others = [Ask(str(has), 800, 1, has=has, stopped=True) for has in (50, 150, 300)]
    allocator = Allocator(Survey(Room(1000, 310, 310), 2, [oldest, *others]))
    assert allocator.grant_by_restarting([*others, oldest]) == (oldest, others[:2])


@pytest.mark.parametrize(("taken_by_later_jobs", "is_held_back"), [(0, False), (100, False), (300, True)])
def test_room_is_kept_for_a_job_that_lacks_only_what_later_ones_took(taken_by_later_jobs, is_held_back):
    later = {"large": Expiring(taken_by_later_jobs)}
    allocator = Allocator(Survey(Room(1000, 400, 400), 2, [Ask("large", 600, 0)], later=later))
    assert allocator.grant(Ask("tiny", 2, 1))
    assert allocator.grant(Ask("next", 70, 1)) != is_held_back


def test_of_answers_that_fill_a_store_of_unknown_size_the_younger_make_way_after_a_day():
    asks = [Ask(str(at), wants=600, accepted_at=at, has=500, stopped=True) for at in range(3)]

    def decided(now, waiting):
        return Allocator(Survey(Room(free=0), now, waiting)).grant_by_restarting(waiting[::-1])

    assert decided(PATIENCE_S - 1, asks) is decided(2 * PATIENCE_S, asks[:1]) is None
    assert decided(PATIENCE_S, asks) == decided(2 * PATIENCE_S, asks) == (asks[0], asks[1:])
