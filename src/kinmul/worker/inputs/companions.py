"""Choosing the chunks that travel along with one whose turn has come, in the same request to its home.

A request costs both event loops more than a chunk's bytes do. The chunks of a band have their homes all over
the pool, so the companions are taken from all the bands for which a job's tasks are waiting.
See journal/chunks-off-the-event-loop.md.
"""

import contextlib
from collections import defaultdict, deque
from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass

from kinmul.pool.spreading import Route
from kinmul.protocol.tasks import Address
from kinmul.worker.resources.turns import outranks


@dataclass(eq=False)
class _Wish:
    rank: float
    kind: Hashable
    by_home: defaultdict[Address, deque[str]]


class Companions:
    def __init__(self) -> None:
        self._wishes: dict[_Wish, None] = {}  # oldest first

    @contextlib.contextmanager
    def wanting(self, rank: float, kind: Hashable, homes: Sequence[tuple[str, Route]]) -> Iterator[None]:
        """Lets these chunks, each given with its homes, travel with others of their job and `kind`."""
        wish = _Wish(rank, kind, defaultdict(deque))
        for digest, own in homes:
            for home in own:
                wish.by_home[home].append(digest)
        self._wishes[wish] = None
        try:
            yield
        finally:
            del self._wishes[wish]

    def at(self, home: Address, rank: float, kind: Hashable) -> Iterator[str]:
        """Yields the digests that are wanted of this home, in the order of need. None is yielded again."""
        for wish in self._wishes:
            if wish.kind == kind and not (outranks(rank, wish.rank) or outranks(wish.rank, rank)):
                waiting = wish.by_home.get(home)
                while waiting:
                    yield waiting.popleft()
