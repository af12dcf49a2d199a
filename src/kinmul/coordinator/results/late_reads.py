"""Has a segment computed again on other workers when a reader's request is late at all of its holders.

The holders are not given up. The ledger goes on naming them until new copies are checked and synced, and the
reader takes whichever copy arrives first. See journal/a-reader-does-not-wait-for-holders.md.
"""

import logging
from collections import defaultdict
from collections.abc import Iterable, Set

from kinmul.ledger import Ledger
from kinmul.ledger.records.archive import LateSegment
from kinmul.pool.sessions import Pool

log = logging.getLogger(__name__)


async def compute_again(ledger: Ledger, pool: Pool) -> bool:
    """Acts on what the gateways have reported. Returns whether it has reopened a job.

    All of a table's segments that have only late holders go together, since its reader will meet them next.
    """
    if pool.live_count < 2 or pool.lacks_second_machine:  # nothing could be computed and checked
        return False
    segments = await ledger.archive.late()
    if not segments:
        return False
    for name in {name for segment in segments for name in segment.holders}:
        pool.send(name)  # a call that is to be answered at once shows whether the worker is still there
    answering = {name for name, session in pool.sessions.items() if session.answering}
    live = {name for name, session in pool.sessions.items() if session.live}
    reopened = False
    for table_id, late in holders_to_pass(segments, answering, live).items():
        if count := await ledger.tables.reopen_late(table_id, late=late, answering=answering):
            message = "a reader waits for %s, so %d segments are computed again"
            log.warning(message, ", ".join(sorted(late)), count, extra={"job": table_id})
            reopened = True
    return reopened


def holders_to_pass(
    segments: Iterable[LateSegment], answering: Set[str], live: Set[str]
) -> dict[str, set[str]]:
    """Returns, by table, the holders whose segments are worth computing again.

    Holders that still answer may be late only because the gateway's own link is full. New copies would then
    be just as late. So such holders are passed once for each segment, which is what bounds the waste.
    """
    late = defaultdict[str, set[str]](set)
    for segment in segments:
        has_other_workers = not live <= set(segment.holders)
        if has_other_workers and (not segment.only_if_down or answering.isdisjoint(segment.holders)):
            late[segment.table_id].update(segment.holders)
    return late
