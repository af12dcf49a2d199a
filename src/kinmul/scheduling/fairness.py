"""One number orders every queue, on coordinators and workers alike, with no talk between them.

A job's rank is the time at which it would end if its researcher had a fixed share of the pool to themselves
(Zhang's virtual clock). A small job's is soon. Each job of a sweep has a later one than the last, so other
researchers pass it. A large job's is far off, but it is fixed while the clock moves on, so its turn comes.
"""

from collections.abc import Iterable

RESEARCHERS = 40  # each is promised one part in this many of the pool
SAME_SIZE = 4  # a job waits behind its researcher's others, unless they are this many times larger


def rank(now: float, work: float, own_unfinished: Iterable[float], pool_rate: float) -> float:
    """Seconds since 1970; lower goes first. Work is in multiply-adds, and the rate in those a second."""
    ahead = sum(other for other in own_unfinished if other <= SAME_SIZE * work)
    return now + RESEARCHERS * (ahead + work) / max(pool_rate, 1e9)
