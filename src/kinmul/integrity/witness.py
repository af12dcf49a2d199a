"""A coordinator's comparisons, marks and notes. `ledger/witnessing.py` decides, and this does the I/O.

A round compares the ledger with the store, and makes a mark. A note is a number that gets no mark, and that
only coordinators remember. Requests that wait at the same time share both.
"""

import asyncio
import contextlib
import contextvars
import logging

from kinmul.errors import Refused, Unavailable
from kinmul.integrity import marks
from kinmul.integrity.memory import Memory
from kinmul.ledger.marks import Marks, now
from kinmul.ledger.witnessing import CONFIRMED, Change, Position, Round
from kinmul.store.client import Store

COMPARE_EVERY_S = 1.0
# After this the store counts as away, and changes are confirmed without a mark. It is longer than the
# ledger's deadline, so that a silent ledger fails the request instead.
AWAY_AFTER_S = 6.0
OLD_MARKS = 16  # are deleted together

log = logging.getLogger(__name__)


class Witness:
    def __init__(self, ledger: Marks, store: Store, memory: Memory | None = None) -> None:
        self._ledger, self._store, self._memory = ledger, store, memory
        self._state = ledger.state
        self._waiting: dict[Change, asyncio.Future[str]] = {}
        self._noting: asyncio.Task[None] | None = None
        self._logged = ""  # the refusal

    async def witnessed(self) -> None:
        """Call it between a change and its confirmation. A store that is away or full holds nothing up."""
        change = self._state.changed()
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

    async def rest(self) -> None:
        """Returns when the next round is due."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(COMPARE_EVERY_S):
                await self._ledger.wanted.wait()

    async def _compare_and_mark(self, this: Round) -> None:
        await self._apply_recorded_mismatch()
        at, held = await marks.approve(self._ledger, self._store)
        self._state.compared("")
        if this.owed or at.changed:
            this.written = await marks.write(self._ledger, self._store, at)
            if not this.written:
                await self._synced()
        if len(old := [each.key for each in held if each.number < at.stored]) >= OLD_MARKS:
            with contextlib.suppress(Refused):
                await self._store.delete(old)

    async def _apply_recorded_mismatch(self) -> Position:
        at = await self._ledger.position()
        self._state.found_on_record(marks.recalled(at) or at.lacking or "")
        self._act()
        return at

    def _note_soon(self) -> None:
        if self._noting is None or self._noting.done():  # in a context of its own, so on no user's behalf
            self._noting = asyncio.create_task(self._make_notes(), context=contextvars.Context())

    async def _make_notes(self) -> None:
        while changes := self._state.note_began():
            try:
                at = await self._ledger.note()
                await self._ledger.confirmed(at, at.issued)  # the disk syncs meanwhile
                await self._synced()
                self._state.note_ended(changes, at)
            except Exception as error:
                if not isinstance(error, Unavailable):
                    log.exception("a change could not be noted")
                self._state.note_failed(changes, str(error) or repr(error))
            self._act()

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
            if not waiter.done() and (answer := self._state.answer(change)) is not None:
                waiter.set_result(answer)
