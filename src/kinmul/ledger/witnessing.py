"""One process's part in the marks, as a state machine without a clock or I/O.

It is told what happens, and decides what to remember, when to refuse, and which changes may be confirmed.
`ledger/marks.py` and `integrity/witness.py` drive it. See journal/marks.md and journal/witnesses.md.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

CONFIRMED = ""  # as the answer to a change. Any other says why it cannot be


class Position(msgspec.Struct, frozen=True):
    """One reading of the ledger's record of the marks."""

    ledger: str  # its name, which its standbys and the copies of its disk share
    run: str  # changes whenever the ledger may have gone back: at a restart, a failover or a reload
    issued: int  # the last number that it has issued
    stored: int  # the last number whose mark is known to be in the store
    recalled: int  # the greatest number that somebody remembers and that this ledger was found to lack
    unverified_from: int | None  # `issued` when it came into use without the store, until they are compared
    last_mark: int  # the latest that the store may hold. Numbers issued without its answer do not raise it
    gaps: list[tuple[int, int]]  # no number strictly within one was issued: each run begins with a leap
    compared: bool  # with the store, in this run
    lacking: str | None  # what the ledger or the store was found to lack, until the two agree again
    changed: bool  # since the stored mark
    is_copy: bool = False  # or has moved, and the operator has not said which
    store_refusal: str | None = None  # `lacking`, if it was a store node that wrote it and did not start
    stamped: int = 0  # a disk with this stamp is as new as every confirmed object; see integrity/stamps.py
    witnesses: list[str] = []  # the workers that remember changes without a mark
    former_witnesses: list[str] = []  # those before them
    witnesses_are_new: bool = False  # no mark has been stored since they were chosen
    consulted: bool = False  # enough witnesses have been heard in this run, or none had to be

    @property
    def awaits_witnesses(self) -> bool:
        return bool(self.witnesses) and not self.consulted

    @property
    def went_back(self) -> bool:
        return self.recalled > self.last_mark

    def has_leapt_over(self, number: int) -> bool:
        return any(low < number < high for low, high in self.gaps)


class Recall(NamedTuple):
    """A remembered number that the ledger has lost. It must be recorded there, for all others to see."""

    number: int
    in_a_gap: bool


class Report(msgspec.Struct, frozen=True):
    """A coordinator has synced this number of that run. One without a run asks the others to report."""

    name: str
    run: str = ""
    number: int = 0

    def covers(self, note: Position) -> bool:
        return self.run == note.run and self.number >= note.issued


@dataclass(eq=False)
class Change:
    """A committed change whose answer waits."""

    overdue: bool = False  # the store has had its time
    note: Position | None = None
    is_synced: bool = False  # its note, to this coordinator's files
    answer: str | None = None


@dataclass
class Round:
    """One comparison with the store, and a mark if one is needed."""

    began: float
    changes: list[Change]
    owed: bool  # a change has had no mark yet
    written: bool = False


class Note(NamedTuple):
    """The making of one number that gets no mark."""

    changes: list[Change]
    is_early: bool  # none of them is overdue


class MarkState:
    def __init__(self) -> None:
        self.seen: Counter[str] = Counter()  # by ledger, the last number that it was seen to have issued
        self.used: set[str] = set()  # the ledgers that were seen in use, and so had been compared
        self.run = ""  # of the ledger, at the last reading
        self.refusal = ""
        self._is_on_record = False  # the refusal, in the ledger
        self._silent_since: float | None = None  # the round under way, or the first that the store failed
        self._owed = False
        self._for_the_round: list[Change] = []
        self._for_the_note: list[Change] = []
        self._reports: dict[str, Report] = {}

    # What it remembers

    def read(self, at: Position, before: Counter[str]) -> Recall | None:
        """Judges a reading, and remembers its number unless that would replace one that is lost.

        `before` is what had been seen when it was asked for. A number seen since may be rightly beyond it.
        """
        latest, self.run = self.seen[at.ledger], at.run
        if not at.went_back and at.has_leapt_over(latest):
            return Recall(latest, in_a_gap=True)
        if before[at.ledger] > max(at.issued, at.recalled):
            return Recall(before[at.ledger], in_a_gap=False)
        self.seen[at.ledger] = max(latest, at.issued)
        if at.compared:
            self.used.add(at.ledger)
        return None

    def knows_a_later_ledger(self, at: Position) -> bool:
        """Whether another has served since, so that this one may be on a new disk."""
        return any(number > at.last_mark for ledger, number in self.seen.items() if ledger != at.ledger)

    # When it refuses

    def compared(self, mismatch: str) -> None:
        """Each comparison judges afresh, so a refusal ends by itself when the right disk is back."""
        self.refusal = mismatch
        self._is_on_record &= bool(mismatch)

    def found_on_record(self, mismatch: str) -> None:
        """Applies what anybody has recorded in the ledger. Such a refusal goes when that disk does."""
        if self._is_on_record != bool(mismatch):
            self.refusal, self._is_on_record = mismatch, bool(mismatch)

    def silent_s(self, now: float) -> float:
        """For how long the store has not answered."""
        return 0 if self._silent_since is None else now - self._silent_since

    # What it confirms. A round or a note covers only the changes that were committed before it began.

    def changed(self, *, is_job: bool) -> Change:
        self._owed = True
        self._for_the_round.append(change := Change())
        if is_job:  # the witnesses may stand in for the store at once
            self._for_the_note.append(change)
        return change

    def waited_enough(self, change: Change) -> None:
        change.overdue = True
        if not change.note:
            self._for_the_note.append(change)

    def round_began(self, now: float) -> Round:
        begun = Round(now, self._for_the_round, self._owed)
        self._for_the_round, self._owed = [], False
        self._silent_since = now if self._silent_since is None else self._silent_since
        return begun

    def round_ended(self, ended: Round, failure: str, *, was_silent: bool) -> None:
        self._owed |= ended.owed and not ended.written
        if not was_silent:
            self._silent_since = None
        for change in ended.changes:
            if change.answer is None and not change.overdue:
                change.answer = failure

    def note_began(self) -> Note | None:
        changes, self._for_the_note = self._for_the_note, []
        return Note(changes, not any(change.overdue for change in changes)) if changes else None

    def note_ended(self, note: Note, at: Position, *, is_synced: bool) -> None:
        for change in note.changes:
            change.note, change.is_synced = at, is_synced

    def note_failed(self, note: Note, failure: str) -> None:
        """The others still have their round, and another note once they are overdue."""
        for change in note.changes:
            if change.overdue and not note.is_early:
                change.answer = failure

    def heard(self, report: Report) -> None:
        self._reports[report.name] = report

    def answer(self, change: Change, others: Collection[str]) -> str | None:
        """`CONFIRMED`, why it cannot be, or None while it must wait. `others` are the other coordinators."""
        if self.refusal:
            return self.refusal
        if note := change.note:
            reported = {name for name, report in self._reports.items() if report.covers(note)}
            is_witnessed = change.is_synced and reported.issuperset(others)
            if change.overdue or (is_witnessed and note.unverified_from is None):
                return CONFIRMED
        return change.answer
