"""`kinmul accept-loss`: going on with a ledger or a store that has gone back.

Whatever may have been withdrawn in the lost time is withdrawn again, before the service answers anybody.
"""

import re
from dataclasses import dataclass, field
from functools import partial

from kinmul.config import Config
from kinmul.integrity import agreement, claims, deletions, lost_packs, marks
from kinmul.ledger import reconciling, schema
from kinmul.ledger.access import withdrawals
from kinmul.ledger.connect import short_connection
from kinmul.ledger.marks import Marks
from kinmul.ledger.records import scrubbing
from kinmul.ledger.replicas import rewriting
from kinmul.store import short_loop
from kinmul.store.client import Store
from kinmul.store.keys import DATA, prefix_of

GRACE_SHARE = (
    1 / 4
)  # of `policy.erase_within_s`, for which unknown data stays in case the right disk is found
_DEADLINE_S = 1800
_OURS = re.compile(r"\w+/[cj]-[0-9a-f]{20}(_\w+)?")  # an operator may keep files of her own in these folders


@dataclass
class Accepted:
    moved: bool = False  # the ledger was a copy, and now counts as the original
    lost: str = ""
    ended: withdrawals.Ended | None = None
    deleted: list[str] = field(default_factory=list)  # prefixes that were deleted again
    unknown: list[str] = field(default_factory=list)  # prefixes that only the store has
    erased_after_s: float | None = None  # those. None if they may be another ledger's, and so stay


def accept_loss(config: Config, *, keep_access: bool = False) -> Accepted:
    return short_loop.run(agreement.run(partial(_accept, config, keep_access), config))


async def _accept(config: Config, keep_access: bool, ledger: Marks, store: Store) -> Accepted:
    done = Accepted(moved=(await ledger.position()).is_copy)
    if done.moved:
        await ledger.accept_move()
        await ledger.settle(config)

    async def prepare(loss: marks.Loss) -> None:
        may_be_damaged = (
            loss.of_ledger and not config.external.ledger_dsn and rewriting.reindex_after_loss(config)
        )
        with short_connection(config, _DEADLINE_S) as connection:
            schema.require_current(connection)
            if loss.of_store:
                scrubbing.suspect_all(config)
            if may_be_damaged:
                reconciling.keep_shared_chunks(connection)
            if loss.of_ledger:
                await _follow_the_store(config, connection, loss.at.ledger, done)
            if may_be_damaged:  # now that a lost cohort's chunks have been found to be unknown
                reconciling.mend_references(connection)
            if loss.of_ledger and not keep_access:
                with connection.transaction():
                    done.ended = reconciling.end_all_access(connection)

    done.lost = (await marks.accept_loss(ledger, store, prepare)).partition(". ")[0]
    if done.moved:
        await marks.mark(ledger, store)  # by which the original is refused from now on
    return done


async def _follow_the_store(
    config: Config, connection: reconciling.Connection, ledger: str, done: Accepted
) -> None:
    """Repeats the deletions of the lost time, has its uploads erased, and finds what it has archived."""
    store = Store(config)
    deleted, restarted = await deletions.among(store, reconciling.prefixes(connection))
    done.deleted = [prefix for prefix in deleted if prefix not in restarted]
    held = {prefix_of(key) for folder in DATA for key in await store.keys(folder)}
    done.unknown = reconciling.unknown(connection, [*filter(_OURS.fullmatch, held)])
    is_shared = await claims.is_used_by_another(store, ledger)
    with connection.transaction():
        reconciling.delete_again(connection, deleted, restarted)
        reconciling.void_earlier_requests(connection)
        if not is_shared:
            done.erased_after_s = GRACE_SHARE * config.policy.erase_within_s
            reconciling.discard(connection, done.unknown, done.erased_after_s)
    await lost_packs.unpack(connection, store)
