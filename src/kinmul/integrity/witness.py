"""A coordinator's comparisons, marks and notes. `ledger/witnessing.py` decides, and this does the I/O.

A round compares the ledger with the store, and makes a mark. A note is a number that gets no mark, and that
only coordinators and workers remember. Requests that wait at the same time share both.
"""

import asyncio
import contextlib
import contextvars
import logging
from collections.abc import Collection

from kinmul.errors import KinmulError, Unavailable
from kinmul.integrity import marks
from kinmul.integrity.memory import Memory
from kinmul.integrity.pool_witness import PoolWitness
from kinmul.ledger.access.audit import READ_WINDOW_S
from kinmul.ledger.database import servers_reached
from kinmul.ledger.marks import Marks, now
from kinmul.ledger.witnessing import CONFIRMED, Change, Position, Report, Round
from kinmul.store.client import Store

COMPARE_EVERY_S = 1.0
# After this the store counts as away, and changes are confirmed without a mark. It is longer than the
# ledger's deadline, so that a silent ledger fails the request instead.
AWAY_AFTER_S = 6.0
OLD_MARKS = 16  # are deleted together
_UNWITNESSED = (
    "this cannot be confirmed, since neither the store nor enough workers can witness it; it may have taken "
    "effect, but repeat it when the store is up and has room"
)

log = logging.getLogger(__name__)


class Witness:
    def __init__(
        self,
        ledger: Marks,
        store: Store,
        memory: Memory | None = None,
        name: str = "",
        coordinators: Collection[str] = (),
        pool: PoolWitness | None = None,
    ) -> None:
        """With a `pool`, the coordinators' word is not enough for a note: workers must know of it too."""
        self._pool = pool
        self._ledger, self._store, self._memory = ledger, store, memory
        self._name, self._others = name, {*coordinators} - {name}
        self._state = ledger.state
        self._asked = asyncio.Event()  # for a report
        self._waiting: dict[Change, asyncio.Future[str]] = {}
        self._noting: asyncio.Task[None] | None = None
        self.deleting: asyncio.Task[None] | None = None
        self._logged = ""  # the refusal
        self._reads: set[tuple[str, int]] = set()  # a user and an audit entry, witnessed since `_reads_from`
        self._reads_from = 0.0

    async def witnessed(self, *, is_job: bool = False) -> None:
        """Returns once the loss of a committed change would be noticed. Call it before confirming one.

        A store that is full holds nothing up, and one that is away only for a while. A new job does not wait
        for the store at all, if every coordinator is up.
        """
        change = self._state.changed(is_job=is_job)
        self._note_soon()
        answer = self._waiting[change] = asyncio.get_running_loop().create_future()
        self._ledger.wanted.set()
        try:
            if (wait_s := AWAY_AFTER_S - self._ledger.store_silent_s()) > 0:
                await asyncio.wait([answer], timeout=wait_s)
            if not answer.done():
                self._state.waited_enough(change)
                self._note_soon()
                self._act()
            if (failure := await answer) != CONFIRMED:
                raise Unavailable(failure)
        finally:
            del self._waiting[change]
        self._require_the_same_run()

    async def witnessed_if_possible(self, *, is_job: bool = False) -> None:
        """Waits as `witnessed` does, but returns also if neither the store nor enough workers can be told."""
        try:
            await self.witnessed(is_job=is_job)
        except Unavailable:
            if self._state.refusal:
                raise
            await self._ledger.position()  # which fails if it was the ledger that went away
            self._require_the_same_run()

    async def reads_witnessed(self, user: str, entries: Collection[int]) -> None:
        """As `witnessed`, for the entries that reads have left in the audit log. It waits once for each.

        A result must stay readable, so it returns also if neither the store nor enough workers can be told.
        """
        if now() > self._reads_from + READ_WINDOW_S:
            self._reads, self._reads_from = set(), now()
        if not self._pool or (reads := {(user, entry) for entry in entries}) <= self._reads:
            return
        await self.witnessed_if_possible(is_job=True)
        self._reads |= reads

    def _require_the_same_run(self) -> None:
        """A mark made on one disk says nothing of a commit on another. Replicas lose none in a failover."""
        started = self._state.run.partition(" ")[0]
        if self._pool and not all(server.startswith(started) for server in servers_reached.get(())):
            raise Unavailable("the ledger has started anew during this request, and may lack it; repeat it")

    async def round(self) -> None:
        """Compares the ledger with the store, and makes a mark if anything has changed."""
        this, failure = self._state.round_began(now()), "the change could not be marked in the store"
        self._ledger.wanted.clear()
        try:
            await self._compare_and_mark(this)
            failure = ""
        except marks.Mismatch as error:
            self._state.compared(failure := str(error))
        except Unavailable as error:
            failure = str(error)
            raise
        finally:
            was_silent = bool(failure) and now() - this.began >= AWAY_AFTER_S
            self._state.round_ended(this, failure, was_silent=was_silent)
            self._act()

    async def watch(self) -> None:
        """Applies what others find wrong with the ledger, while a round waits for the store."""
        if self._ledger.store_silent_s() > COMPARE_EVERY_S:
            with contextlib.suppress(Unavailable):
                await self._apply_recorded_mismatch()

    async def listen(self) -> None:
        """Hears the other coordinators, until the connection to the ledger is lost."""
        async for report in self._ledger.reports():
            if report.run:
                self._state.heard(report)
                self._act()
            elif report.name != self._name:
                self._asked.set()

    async def report(self) -> None:
        """Waits to be asked, and tells the others how far the ledger has come, once that is on this disk."""
        await self._asked.wait()
        self._asked.clear()
        at = await self._ledger.position()
        if not (self._state.refusal or at.went_back or at.lacking) and await self._synced():
            await self._ledger.report(Report(self._name, at.run, at.issued))

    async def rest(self) -> None:
        """Returns when the next round is due."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(COMPARE_EVERY_S):
                await self._ledger.wanted.wait()

    async def _compare_and_mark(self, this: Round) -> None:
        await self._apply_recorded_mismatch()
        at, held = await marks.approve(self._ledger, self._store)
        self._state.compared("")
        has_new_witnesses = self._pool and await self._pool.review(at)
        if this.owed or at.changed or has_new_witnesses:
            this.written = await marks.write(self._ledger, self._store, at)
            if not this.written:  # the store is full
                if self._pool and this.changes:
                    await self._tell_workers(await self._ledger.position(), insist=True)
                await self._synced()
        old = [each.key for each in held if each.number < at.stored]
        if len(old) >= OLD_MARKS and (self.deleting is None or self.deleting.done()):
            self.deleting = asyncio.create_task(self._delete(old))

    async def _delete(self, old: list[str]) -> None:
        """Deletes old marks beside the rounds, since a store may take as long over each as over a write."""
        try:
            await self._store.delete(old)
        except KinmulError as error:
            log.info("old marks are left for a later round: %s", error)

    async def _apply_recorded_mismatch(self) -> None:
        if (at := await self._ledger.position()).awaits_witnesses:
            await self._ledger.consulted(at)
            if self._pool and (at := await self._ledger.position()).awaits_witnesses:
                await self._pool.consult(at)
                at = await self._ledger.position()
        self._state.found_on_record(marks.recalled(at) or at.lacking or "")
        self._act()
        if self._pool and at.compared and at.issued and not self._state.refusal:
            self._pool.tell_newcomers(at)

    def _note_soon(self) -> None:
        if self._noting is None or self._noting.done():  # in a context of its own, so on no user's behalf
            self._noting = asyncio.create_task(self._make_notes(), context=contextvars.Context())

    async def _make_notes(self) -> None:
        while note := self._state.note_began():
            try:
                at = await self._ledger.note(self._name if self._others else "", early=note.is_early)
                # The disk syncs meanwhile.
                await asyncio.gather(
                    self._ledger.confirmed(at, at.issued), self._tell_workers(at, insist=not note.is_early)
                )
                self._state.note_ended(note, at, is_synced=await self._synced())
            except Exception as error:
                if not isinstance(error, Unavailable):
                    log.exception("a change could not be noted")
                self._state.note_failed(note, str(error) or repr(error))
            self._act()

    async def _tell_workers(self, at: Position, *, insist: bool) -> None:
        if self._pool and not await self._pool.tell(at, insist=insist):
            raise Unavailable(_UNWITNESSED)

    async def _synced(self) -> bool:
        return self._memory is not None and await self._memory.saved()

    def _act(self) -> None:
        """Passes on what the state machine has decided."""
        if (refusal := self._state.refusal) != self._logged:
            self._logged = refusal
            if refusal:
                log.error("%s", refusal)
            else:
                log.info("nothing is known to be missing from the ledger or the store any more")
        for change, waiter in self._waiting.items():
            if not waiter.done() and (answer := self._state.answer(change, self._others)) is not None:
                waiter.set_result(answer)
