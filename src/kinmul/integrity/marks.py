"""Noticing that the ledger or the store is on an old disk, or on a new one. Each is the other's witness.

After a change, the ledger issues a number, the store gets a one-byte mark under it, and the ledger records
that it is stored. However that is interrupted, and however late a request is, two things stay true:

- The store has no mark beyond the last that the ledger issued. If it has, the ledger went back.
- The store has the very mark that the ledger recorded. If it has not, the store went back. A later mark
  proves nothing, since a PUT that was under way may have reached the old disk.

While the store can take no mark, coordinators and some workers remember the last number, also on disk.
No key is used twice, and only marks before the recorded one are deleted. docs/old-disks.md explains it
to operators, and journal/marks.md has the argument.
"""

import contextlib
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from typing import NamedTuple

from kinmul.config import Config
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.integrity import stamps
from kinmul.ledger.marks import Marks, awaited_workers
from kinmul.ledger.witnessing import Position
from kinmul.store.client import Missing, Store
from kinmul.store.keys import MARKS

REMEDY = "back, or give that up with `kinmul accept-loss --config FILE`; see docs/old-disks.md"
_IS_A_COPY = (
    "the ledger is a copy, or has moved to another database: it could delete what the original keeps in the "
    "bucket. Nothing is answered or deleted. For a trial, restore a backup into a new database and bucket. "
    f"The original must never run beside it. Put the original's configuration {REMEDY}"
)


class Mismatch(Unavailable):
    """The ledger or the store lacks something that the other has seen."""


class StoreBehind(Mismatch):
    """It is the store."""


class LedgerBehind(Mismatch):
    """It is the ledger, as it was `at` that reading."""

    def __init__(self, at: Position, newest: "Mark") -> None:
        super().__init__(_ledger_lacks(at, newest))
        self.at = at


class Unwitnessed(Unavailable):
    """The two agree, but workers that may know of later changes have not been heard."""


class Mark(NamedTuple):
    number: int
    ledger: str
    cluster: str

    @property
    def key(self) -> str:
        return f"{MARKS}{self.number:020}_{self.ledger}_{self.cluster}"


async def compare(ledger: Marks, store: Store) -> tuple[Position, list[Mark]]:
    """Raises `Mismatch`, but only on answers from both. It stores nothing, so a full store passes."""
    if (at := await ledger.position()).awaits_witnesses:
        await ledger.dismiss_if_stopped(at)
        at = await ledger.position()
    if why := recalled(at):
        raise Mismatch(why)
    held = await _held(store, at)
    newest = max(held, default=Mark(0, at.ledger, ""))
    lacks = at.stored and not await _has(store, held, at)
    if lacks or newest.number > at.last_mark:
        now = await ledger.position()  # other coordinators may have gone on meanwhile
        if now.run != at.run:
            raise Unavailable("the ledger has just started anew")
        if newest.number > now.last_mark:
            raise LedgerBehind(now, newest)
        if lacks and now.stored == at.stored:
            raise StoreBehind(await _store_lacks(ledger, at, held))
    if at.awaits_witnesses:
        raise Unwitnessed(awaited_workers(at))
    return at, held


class Findings(NamedTuple):
    """All that is wrong between the ledger and the store, in words for the operator."""

    description: str
    store_is_behind: bool


async def in_full(ledger: Marks, store: Store, found: Mismatch) -> Findings:
    """Adds the store's loss to the ledger's, if it has one too. A comparison ends at the first it finds."""
    if isinstance(found, StoreBehind):
        return Findings(str(found), store_is_behind=True)
    at = await ledger.position()
    held = await _held(store, at)
    # A store that is further on than this ledger has deleted the mark that it recorded, and rightly so.
    further_on = any(each.number > max(at.last_mark, at.stored) for each in held)
    if not at.stored or further_on or await _has(store, held, at):
        return Findings(str(found), store_is_behind=False)
    of_ledger, _, advice = str(found).partition(". ")
    of_store = (await _store_lacks(ledger, at, held)).partition(". ")[0]
    both = f"{of_ledger}; and {of_store}. If you have the store's newest disk, put that back first. {advice}"
    return Findings(both, store_is_behind=True)


async def approve(ledger: Marks, store: Store) -> tuple[Position, list[Mark]]:
    """Compares, and lets the coordinators use the ledger until its server next starts."""
    try:
        at, held = await compare(ledger, store)
    except LedgerBehind as error:
        with contextlib.suppress(Unavailable):
            await ledger.dispute(error.at, str(error))
        raise
    if not at.compared or at.lacking or at.unverified_from is not None:
        await ledger.agreed(at)
    return at, held


async def settle(ledger: Marks, store: Store, config: Config) -> None:
    """As `Marks.settle`. Earlier versions recorded no home, but their marks name their cluster."""
    if not await ledger.has_a_home() and (at := await ledger.position()).stored:
        own = [each for each in await _held(store, at) if each.ledger == at.ledger]
        if own and max(own).cluster != config.cluster_id:
            await ledger.came_from(max(own).cluster)
    await ledger.settle(config)


async def mark(ledger: Marks, store: Store) -> None:
    """From its return on, the loss of anything that either held before it is noticed, unless it is full."""
    await write(ledger, store, (await compare(ledger, store))[0])


class Loss(NamedTuple):
    """What the ledger, the store or both lack."""

    description: str
    at: Position
    of_store: bool
    of_ledger: bool


async def accept_loss(
    ledger: Marks, store: Store, prepare: Callable[[Loss], Awaitable[None]] | None = None
) -> str:
    """Makes the two agree as they are. Returns what was given up, if anything.

    `prepare` runs while the service still refuses everything.
    """
    at, store_answers, is_in_doubt = await ledger.position(), True, False
    try:
        await compare(ledger, store)
        return ""
    except Mismatch as error:
        description, of_store = await in_full(ledger, store, error)
        newest = max((each.number for each in await _held(store, at)), default=0)
    except Unwitnessed:
        description = f"any change that only these workers remember: {', '.join(at.witnesses)}"
        newest, of_store, is_in_doubt = 0, False, True
    except Unavailable:
        if not at.store_refusal:
            raise
        # The store has refused to start, and gets its mark once it has.
        description, newest, of_store, store_answers = at.store_refusal, 0, True, False
    went_back = is_in_doubt or max(newest, at.recalled) > at.last_mark
    if prepare:
        await prepare(Loss(description, at, of_store=of_store, of_ledger=went_back))
    await ledger.accept(at, newest, went_back=went_back)
    if store_answers:
        with contextlib.suppress(Unwitnessed):  # only the store's loss was accepted
            await mark(ledger, store)
    return description


async def note_empty_store(ledger: Marks) -> bool:
    """Records that the store has lost everything. False if that was accepted, and nothing stored since."""
    at = await ledger.position()
    if not at.stored and await ledger.has_accepted_a_loss():
        return False
    await ledger.store_refused(await _store_lacks(ledger, at, []))
    return True


def for_anybody(message: str) -> str:
    """A mismatch's message names users' cohorts and tables, and no token can be checked meanwhile."""
    if not message.endswith(REMEDY):
        return message
    return f"{message.partition(':')[0]}. `kinmul doctor` tells the operator what is missing, and what to do"


async def write(ledger: Marks, store: Store, at: Position) -> bool:
    """Makes a mark, after the comparison that gave `at`. False if the store is full."""
    new = Mark(await ledger.issue(at), at.ledger, store.cluster_id)
    async with stamps.meanwhile(ledger, store.config, at, new.number):
        try:
            await store.put(new.key, b"?")
        except Refused:
            await ledger.confirmed(at, new.number)
            return False
    held = await _held(store, at)  # one listing, so that the last mark and this one are seen on one disk
    if new not in held or await ledger.stored(at, new.number, [each.number for each in held]) < new.number:
        await compare(ledger, store)  # either another coordinator's mark came between, or the store went back
    return True


async def _held(store: Store, at: Position) -> list[Mark]:
    """This ledger's marks, and those of any other that this cluster has had."""
    names = [key.removeprefix(MARKS).split("_", 2) for key in await store.keys(MARKS)]
    found = [Mark(int(name[0]), *name[1:]) for name in names if len(name) == 3 and name[0].isdecimal()]
    return [each for each in found if each.ledger == at.ledger or each.cluster == store.cluster_id]


async def _has(store: Store, held: list[Mark], at: Position) -> bool:
    """A listing alone does not prove that an object is missing."""
    if any(each.number == at.stored for each in held):
        return True
    try:
        await store.get(Mark(at.stored, at.ledger, store.cluster_id).key)
    except Corrupt as error:
        return not isinstance(error, Missing)
    return True


def recalled(at: Position) -> str:
    """The loss that a coordinator has recorded in the ledger, if any. Or that the ledger is a copy."""
    if at.is_copy:
        return _IS_A_COPY
    return _ledger_lacks(at, Mark(at.recalled, at.ledger, "")) if at.went_back else ""


def _ledger_lacks(at: Position, newest: Mark) -> str:
    if newest.ledger != at.ledger:
        return (
            f"the ledger is a stranger to the store, as on a new disk: this cluster had another (made "
            f"{newest.ledger}) until {_when(newest.number)}, and all its users, cohorts and jobs are "
            f"missing. Nothing is answered or deleted. Put the ledger's own disk {REMEDY}"
        )
    return (
        f"the ledger has gone back, as on an old disk: it lacks the uploads, jobs, shares, deletions "
        f"and revocations from {_when(at.last_mark)} to {_when(newest.number)}. Nothing is answered or "
        f"deleted. Stop all its nodes before you change any disk. If the right disk is refused too, the old "
        f"one has confirmed changes meanwhile; then accept the loss on the right one. Put the "
        f"ledger's newest disk {REMEDY}"
    )


async def _store_lacks(ledger: Marks, at: Position, held: list[Mark]) -> str:
    since = max((each.number for each in held if each.number < at.stored), default=0)
    cohorts, tables = await ledger.made_since(since)
    return (
        f"the store is behind the ledger, as on an old or a new disk: it lacks what was stored from "
        f"{_when(since)} to {_when(at.stored)}, which may be all of {_some(cohorts, 'cohorts')} and "
        f"{_some(tables, 'tables')}, and whatever older ones were copied, archived or repaired then. "
        f"Nothing is answered or deleted. Put the store's newest disk {REMEDY}"
    )


def _when(number: int) -> str:
    return f"{datetime.fromtimestamp(number / 1e6, UTC):%F %T} UTC" if number else "the beginning"


def _some(ids: list[str], kind: str) -> str:
    return f"{len(ids):,} {kind}" + (f" ({', '.join(ids[:5])}{', ...' * (len(ids) > 5)})" if ids else "")
