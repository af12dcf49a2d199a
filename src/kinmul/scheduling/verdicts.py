"""Which verdicts on a tile can be trusted, when any one machine may be wrong in everything that it does.

A machine that misreads an input makes a wrong reply, finds that reply right, and finds right replies wrong.
So a verdict stands only if it comes from a machine that is not a suspect, or from two machines that agree.

- The suspects of a check are the machines that replied to or decoded the tile. If the checker is the faulty
  machine, the tile was made by sound ones and is right. Otherwise the check is sound.
- The suspects of an audit are those and the machine that failed the tile. One of them is at fault, so any
  other machine is sound.
- Of two machines that agree, at least one is sound.

On a pool of one machine, each worker process stands for a machine.
"""

from collections.abc import Hashable, Iterable
from typing import Protocol


class Located(Protocol):
    @property
    def name(self) -> str: ...
    @property
    def machine(self) -> str: ...


class Verdicts:
    """Those of the checks, or of the audits, of one attempt at a tile."""

    def __init__(self, suspects: Iterable[Located], *, on_one_machine: bool) -> None:
        self._on_one_machine = on_one_machine
        self._suspects = set(map(self.domain, suspects))
        self._given: dict[str, tuple[str, Hashable]] = {}  # by worker: its failure domain, and what it found

    def domain(self, worker: Located) -> str:
        """Workers with the same one may be wrong in the same way."""
        return worker.name if self._on_one_machine else worker.machine

    @property
    def begun(self) -> bool:
        return bool(self._given)

    def is_independent(self, worker: Located) -> bool:
        return self.domain(worker) not in self._suspects

    def add(self, worker: Located, finding: Hashable) -> list[str]:
        """Records a verdict. If it now stands, returns the workers that gave it."""
        self._given[worker.name] = self.domain(worker), finding
        agreeing = {name: domain for name, (domain, theirs) in self._given.items() if theirs == finding}
        return list(agreeing) if self._suffice(set(agreeing.values())) else []

    def withdraw(self, worker: Located) -> None:
        self._given.pop(worker.name, None)

    def could_be_settled_by(self, workers: Iterable[Located]) -> bool:
        """Whether these would be enough, if they agreed with each other and with one earlier verdict."""
        domains = set(map(self.domain, workers))
        return bool(domains) and self._suffice(domains | {d for d, _ in list(self._given.values())[:1]})

    def domains_heard(self, expected: Iterable[Located]) -> set[str]:
        """The failure domains that have given a verdict or are about to. Each counts only once."""
        return {domain for domain, _ in self._given.values()} | set(map(self.domain, expected))

    def _suffice(self, domains: set[str]) -> bool:
        return len(domains) > 1 or bool(domains - self._suspects)
