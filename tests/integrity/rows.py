"""The statements of `ledger/marks.py` in Python. `test_rows.py` holds them against PostgreSQL."""

import json
from dataclasses import dataclass, field

from kinmul.ledger import marks


@dataclass
class Rows:
    run: str
    ledger: str = "the-ledger"
    issued: int = 0
    stored: int = 0
    recalled: int = 0
    confirmed: int = 0
    unverified_from: int | None = None
    unmarked_from: int | None = None
    compared: str | None = None
    lacking: str | None = None
    gaps: dict[str, tuple[int, int]] = field(default_factory=dict)
    witnesses: tuple[str, ...] = ()
    former_witnesses: tuple[str, ...] = ()
    appointed: int = -1
    consulted: str | None = None
    uncrashed: bool = False

    @property
    def last_mark(self) -> int:
        return min(
            each for each in (self.unverified_from, self.unmarked_from, self.issued) if each is not None
        )

    def execute(self, sql: str, values: dict, clock: int) -> list[dict]:
        self.clock, values = clock, dict(values)
        if values.pop("run", self.run) != self.run:
            return []
        return getattr(self, NAMES[sql])(**values) or []

    def _read(self):
        columns = "ledger run issued stored recalled unverified_from last_mark lacking"
        derived = {
            "gaps": sorted(self.gaps.values(), reverse=True)[:16],
            "compared": self.compared == self.run,
            "changed": self.unmarked_from is not None or self.confirmed > self.stored,
            "is_copy": False,
            "store_refusal": None,
            "stamped": self.stored,
            "witnesses": self.witnesses,
            "former_witnesses": self.former_witnesses,
            "witnesses_are_new": self.appointed >= self.stored,
            "consulted": self.consulted == self.run,
        }
        return [{name: getattr(self, name) for name in columns.split()} | derived]

    def _gap_of(self, number):
        return next(((low, high) for low, high in self._read()[0]["gaps"] if low < number < high), None)

    def _admits(self, seen):
        number = json.loads(seen).get(self.ledger, 0)
        has_it = number <= self.issued and not self._gap_of(number)
        return self.compared == self.run and has_it and [{"admitted": 1}]

    def _count_on(self):
        before, self.issued = self.issued, max(self.issued + 1, self.clock)
        self.gaps = {self.run: (before, self.issued)} | self.gaps
        return self._read()

    def _issue(self):
        if self.recalled > self.last_mark:
            return None
        self.unverified_from = self.unmarked_from = None
        return self._count_on()

    def _note(self, seen, request, early):
        if early and self.unverified_from is not None:
            return None
        if self.recalled > self.last_mark or self.lacking or not self._admits(seen):
            return None
        self.unmarked_from = self.issued if self.unmarked_from is None else self.unmarked_from
        return self._count_on()

    def _agreed(self):
        if self.recalled <= self.last_mark:
            self.compared, self.lacking, self.unverified_from = self.run, None, None

    def _vouch(self):
        if self.recalled <= self.last_mark and self.compared != self.run and not self.lacking:
            self.compared = self.run
            self.unverified_from = self.issued if self.unverified_from is None else self.unverified_from

    def _dispute(self, last_mark, why):
        is_open = self.compared != self.run or self.unverified_from is not None
        if is_open and not self.lacking and self.last_mark == last_mark:
            self.lacking, self.compared = why, None

    def _recall(self, number):
        self.recalled, self.compared = max(self.recalled, number), None
        return [{"recalled": self.recalled}]

    def _recall_gap(self, number):
        if gap := self._gap_of(number):
            self._recall(number)
            self.unverified_from = min(
                gap[0], gap[0] if self.unverified_from is None else self.unverified_from
            )

    def _appoint(self, names):
        if not self.witnesses or (self.consulted == self.run and self.stored > self.appointed):
            self.witnesses, self.former_witnesses = tuple(names), self.witnesses
            self.appointed, self.consulted = self.issued, self.run
        self._uncrashed()

    def _consulted(self, heard):
        if self.consulted not in (None, self.run) and (heard or self.uncrashed):
            self.consulted, self.witnesses = self.run, () if self.uncrashed else self.witnesses
        self._uncrashed()

    def _uncrashed(self):
        self.uncrashed |= self.consulted == self.run

    def _stored(self, number, held):
        if self.stored < number and self.stored in (0, *held):
            self.stored = number
        return [{"stored": self.stored}]

    def _confirmed(self, number):
        self.confirmed = max(self.confirmed, number)
        return [{"confirmed": self.confirmed}]

    def _report(self, name, number):
        return [{"pg_notify": ""}]

    def _since(self, since_s):
        return [{"cohorts": [], "tables": []}]


NAMES = {
    sql: name.lower() for name, sql in vars(marks).items() if name.isupper() and hasattr(Rows, name.lower())
}
