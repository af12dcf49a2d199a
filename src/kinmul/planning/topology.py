"""Which workers fail together. There are two ways to do so.

The workers of a *machine* may be wrong together, so the machine decides who may check whom. The workers of a
*rack* may be lost together, so the rack decides where copies and points go.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Protocol, TypeVar


class Located(Protocol):
    @property
    def name(self) -> str: ...
    @property
    def machine(self) -> str: ...
    @property
    def rack(self) -> str: ...


W = TypeVar("W", bound=Located)


def rack_of(worker: Located) -> str:
    """A machine that names no rack is a rack of its own."""
    return worker.rack or worker.machine


def spread(workers: Iterable[W]) -> list[W]:
    """A worker of each machine comes before the second of any, and in each round the racks take turns."""
    of_machine, of_rack = Counter[str](), Counter[tuple[int, str]]()

    def place(worker: W) -> tuple[int, int]:
        of_machine[worker.machine] += 1
        of_rack[turn := (of_machine[worker.machine], rack_of(worker))] += 1
        return of_machine[worker.machine], of_rack[turn]

    return sorted(workers, key=place)


@dataclass(frozen=True, slots=True)
class Topology:
    # All that the pool has had and that were not forgotten, or the last one left would check its own work.
    machines: frozenset[str] = frozenset()

    @property
    def on_one_machine(self) -> bool:
        return len(self.machines) == 1

    def domain(self, worker: Located) -> str:
        """Workers with the same one may be wrong in the same way. On a lone machine, each has its own."""
        return worker.name if self.on_one_machine else worker.machine

    def spans_two(self, workers: Iterable[Located]) -> bool:
        """Whether some two of these may check each other."""
        domains = map(self.domain, workers)
        first = next(domains, None)
        return any(domain != first for domain in domains)
