"""Finds a few workers whose stalling would stop each of some tasks. Workers go by their slots."""

from collections import Counter
from functools import lru_cache
from typing import NamedTuple

CHIEF_SOURCES = 4  # of a task, that are tried: those that most tasks share
MOST_TRIED = 400  # sets of workers. The problem is NP-hard, and to find none only means waiting for a timeout


class Reliance(NamedTuple):
    """A task ends if its worker runs, and so many of its sources answer."""

    needed: int
    worker: int
    sources: tuple[int, ...]


@lru_cache(256)  # a group that waits asks the same at every tick
def blocking(tasks: frozenset[Reliance], most: int) -> frozenset[int]:
    """At most so many workers, or none."""
    ordered, tried = sorted(tasks), set[frozenset[int]]()
    uses = Counter(source for task in tasks for source in set(task.sources))

    def complete(stalled: frozenset[int], start: int) -> frozenset[int] | None:
        if len(stalled) > most or stalled in tried or len(tried) >= MOST_TRIED:
            return None
        tried.add(stalled)
        for at in range(start, len(ordered)):
            needed, worker, sources = ordered[at]
            if worker in stalled or len(left := [each for each in sources if each not in stalled]) < needed:
                continue
            choices, counts = [worker], Counter(left)
            if len(left) - sum(count for _, count in counts.most_common(most - len(stalled))) < needed:
                choices += sorted(counts, key=lambda each: (-uses[each], -counts[each]))[:CHIEF_SOURCES]
            return next(filter(None, (complete(stalled | {each}, at) for each in choices)), None)
        return stalled

    return complete(frozenset(), 0) or frozenset()
