"""One number orders every queue, on coordinators and workers alike, with no talk between them.

This is fair queuing by researcher. A job's rank is the time at which it would end if its researcher had a
fixed share of the pool to themselves. A small job's is soon. Each job of a batch has a later one than the
last, so other researchers pass it. A large job's is far off, but it is fixed while the clock moves on, so its
turn comes.

The clock stands at the start of the job in service, as in start-time fair queuing. So researchers who all
have work waiting get equal shares, however many jobs each has, and whoever had the pool alone owes nothing
for it. It keeps up with the time of day only while the pool keeps its promises, so small jobs also pass when
the pool is overloaded.

A job's work is a forecast at first. If it really takes far more, its owner moves its rank back accordingly.
"""

from collections.abc import Iterable

RESEARCHERS = 40  # each is promised one part in this many of the pool
SAME_SIZE = 4  # a job waits behind its researcher's others, unless they are this many times larger
OUTGROWN = 2  # a rank moves once its job has had this many times the work that the rank stands for
NOTICEABLE_S = 0.2  # of more urgent work on a worker. Less is lost in the time that a task is allowed anyway

Ranked = tuple[float, float]  # a job's rank and its work


def rank(
    now: float,
    work: float,
    own_unfinished: Iterable[float],
    pool_rate: float,
    in_service: Ranked | None = None,
    own_served: Iterable[Ranked] = (),
    served_work: float | None = None,
) -> float:
    """Seconds since 1970; lower goes first. Work is in multiply-adds, and the rate in those a second.

    `in_service` is the most urgent running job, and `own_served` are this researcher's finished jobs
    that have passed any which still runs, or the latest of them. `served_work` is that of all, if known.
    """
    work_s = _work_s(pool_rate)
    clock = _clock(now, work, in_service, work_s) if in_service else now
    start = max([clock, *(its_rank for its_rank, other in own_served if other <= SAME_SIZE * work)])
    if served_work is not None:
        # The clock falls back when somebody's batch ends. Ranks from before then hold that batch's work too.
        start = min(start, clock + served_work * work_s)
    ahead = sum(other for other in own_unfinished if other <= SAME_SIZE * work)
    return start + (ahead + work) * work_s


def moved(job: Ranked, had: float, pool_rate: float) -> Ranked:
    """A running job's rank and work, now that it has really had so many multiply-adds.

    The rank stands still while the job waits, so its turn comes. It moves seldom, since the tasks that have
    begun keep their rank, and go before the same job's later ones.
    """
    its_rank, work = job
    return (its_rank + (had - work) * _work_s(pool_rate), had) if had > OUTGROWN * work > 0 else job


def _clock(now: float, work: float, in_service: Ranked, work_s: float) -> float:
    """Returns the time from which a new job of so much `work` counts.

    Once the job in service is overdue, the time of day would put every new job behind all that are waiting.
    The clock then stays within that job: at its end, or only as far into it as the new job is long.
    """
    its_rank, its_work = in_service
    its_start = its_rank - its_work * work_s
    if its_rank < now:
        return min(its_rank, its_start + work * work_s)
    return max(now, its_start)


def _work_s(pool_rate: float) -> float:
    """The seconds that a multiply-add takes on one researcher's share of the pool."""
    return RESEARCHERS / max(pool_rate, 1e9)
