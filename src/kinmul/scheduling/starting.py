"""Whether a job begins now, or waits until the workers have got through some of the more urgent ones.

A job that has begun fetches its rows, asks for its tiles and is in every assignment, also while it is far
from its turn. All that takes time from the jobs before it. See journal/overload.md.
"""

import statistics
from collections.abc import Sequence
from typing import NamedTuple

from kinmul.protocol.tasks import Usage

JOBS_AHEAD = 3  # on a worker: one is ending, one is computing, and one is fetching its rows
BUSY = 0.75  # of its cores' time
UNSEEN_S = 2.5  # until a worker's usage shows a job that has begun: a window of its meter, and a report
ENOUGH_S = 1.0  # of work that has not shown yet, to fill such a window


class Ahead(NamedTuple):
    """What one worker has to do before a job."""

    jobs: int  # more urgent ones that have tasks there
    usage: Usage
    unseen_s: float  # the work of those among them that began less than `UNSEEN_S` ago


def must_wait(workers: Sequence[Ahead]) -> bool:
    """Returns whether most workers have enough jobs ahead, and those really keep the cores busy.

    Jobs that are stuck, or only wait for a link, therefore hold up no other.
    """
    if not workers or statistics.median_low(each.jobs for each in workers) < JOBS_AHEAD:
        return False
    busy = statistics.fmean(each.usage.working + each.usage.starved for each in workers)
    return busy >= BUSY or statistics.fmean(each.unseen_s for each in workers) >= ENOUGH_S
