"""Which verdicts can be trusted, when any one machine may be wrong in everything that it does.

A machine that misreads an input makes a wrong reply, finds that reply right, and finds right replies wrong.
So a verdict stands only if it comes from a machine that is not a suspect, or from two machines that agree.

- The suspects of a check are the machines that replied to or decoded the tile. If the checker is the faulty
  machine, the tile was made by sound ones and is right. Otherwise the check is sound.
- The suspects of an audit are those and the machine that failed the tile. One of them is at fault, so any
  other machine is sound.
- Of two machines that agree, at least one is sound. Work that has no check can only be trusted in this way.

On a pool of one machine, each worker process stands for a machine.
"""

from collections.abc import Hashable, Iterable

from kinmul.planning.topology import Located, Topology


class Verdicts:
    """Those on one question, such as the checks of one attempt at a tile."""

    def __init__(self, suspects: Iterable[Located] | None, topology: Topology) -> None:
        """None stands for everybody."""
        self.domain = topology.domain
        self._suspects = None if suspects is None else set(map(self.domain, suspects))
        self._given: dict[str, tuple[str, Hashable]] = {}  # by worker: its failure domain, and what it found

    @property
    def begun(self) -> bool:
        return bool(self._given)

    @property
    def sides(self) -> dict[Hashable, list[str]]:
        """The workers that have given each finding."""
        sides: dict[Hashable, list[str]] = {}
        for name, (_, finding) in self._given.items():
            sides.setdefault(finding, []).append(name)
        return sides

    def is_independent(self, worker: Located) -> bool:
        return self._suspects is not None and self.domain(worker) not in self._suspects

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
        return len(domains) > 1 or (self._suspects is not None and bool(domains - self._suspects))
