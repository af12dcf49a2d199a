"""Has a segment computed again on other workers when a reader's request is late at all of its holders.

The holders are not given up. The ledger goes on naming them until new copies are checked and synced, and the
reader takes whichever copy arrives first. See journal/a-reader-does-not-wait-for-holders.md.
"""

import logging
import time
from collections import defaultdict
from collections.abc import Callable

from kinmul.ledger import Ledger
from kinmul.ledger.records.archive import LateSegment
from kinmul.pool.sessions import Pool

log = logging.getLogger(__name__)

REPORT_S = 1.0  # after a call, by when a worker that answers has said what it holds now
SHORTEST_REPAIR_S = 2.0  # to claim a job, compute it and commit its tiles
GAVE_UP_S = 10.0  # a reader that has not asked for so long no longer waits
FORGET_S = 3600.0  # after a table's last repair, its readers' patience is as at first


class LateReads:
    """Holders that still answer may be late only because the gateway's own link is full.

    New copies would then be just as late. So only a table's first copies are passed at once. Later ones, and
    those of a job of several steps, are passed when the reader has waited for as long as the job took, and
    that wait doubles each time. So the repairs never take longer than the reader has waited.
    """

    def __init__(self, ledger: Ledger, clock: Callable[[], float] = time.monotonic) -> None:
        self._ledger, self._clock = ledger, clock
        self._late: dict[LateSegment, tuple[float, float]] = {}  # when it was first and last reported
        self._passes: dict[str, tuple[int, float]] = {}  # by table: how often a wait ran out, and when last

    async def compute_again(self, pool: Pool) -> bool:
        """Acts on what the gateways have reported. Returns whether it has reopened a job.

        All of a table's segments that have only late holders go together, since its reader meets them next.
        """
        if pool.live_count < 2 or pool.lacks_second_machine:  # nothing could be computed and checked
            return False
        segments, now = await self._ledger.archive.late(), self._clock()
        self._late = {each: times for each, times in self._late.items() if now - times[1] < GAVE_UP_S}
        self._passes = {table: each for table, each in self._passes.items() if now - each[1] < FORGET_S}
        by_table = defaultdict[str, list[LateSegment]](list)
        for segment in segments:
            self._late[segment] = self._late.get(segment, (now, now))[0], now
            by_table[segment.table_id].append(segment)
        for name in {name for segment in segments for name in segment.holders}:
            pool.send(name)  # a call that is to be answered at once shows whether the worker is still there
        return any([await self._pass_holders(pool, *each, now) for each in by_table.items()])

    async def _pass_holders(self, pool: Pool, table_id: str, segments: list[LateSegment], now: float) -> bool:
        asked = {name for each in segments if now - self._late[each][0] >= REPORT_S for name in each.holders}
        holding = {name for name, session in pool.sessions.items() if session.answering}
        for name in holding & asked:  # one that is back with an empty disk no longer lists the table
            if all(each.job != table_id for each in pool.sessions[name].holdings):
                holding.remove(name)
        live = {name for name, session in pool.sessions.items() if session.live}
        passes, late, overdue = self._passes.get(table_id, (0, 0))[0], set[str](), set[str]()
        for segment in segments:
            slow = holding.intersection(segment.holders)
            patience_s = max(segment.job_s, SHORTEST_REPAIR_S) * 2 ** (passes + segment.again)
            if live <= slow:  # no other worker could compute it
                continue
            if not (slow and (segment.again or segment.has_steps)):
                late.update(segment.holders)
            elif now - self._late[segment][0] >= patience_s:
                overdue.update(segment.holders)
        late |= overdue
        if not late:
            return False
        count = await self._ledger.tables.reopen_late(table_id, late=late, answering=holding - overdue)
        if not count:
            return False
        if overdue:
            self._passes[table_id] = passes + 1, now
        message = "a reader waits for %s, so %d segments are computed again"
        log.warning(message, ", ".join(sorted(late)), count, extra={"job": table_id})
        return True
