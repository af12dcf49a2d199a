"""Which workers fail together. There are two ways to do so.

The workers of a *machine* may be wrong together, so the machine decides who may check whom. The workers of a
*rack* may be lost together, so the rack decides where copies and points go.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Protocol


class Located(Protocol):
    @property
    def name(self) -> str: ...
    @property
    def machine(self) -> str: ...
    @property
    def rack(self) -> str: ...


def rack_of(worker: Located) -> str:
    """A machine that names no rack is a rack of its own."""
    return worker.rack or worker.machine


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
