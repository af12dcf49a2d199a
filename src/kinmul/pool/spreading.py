"""Which workers keep an input chunk for the rest of the pool, and whom the others ask for it.

Rendezvous hashing ranks the pool's workers for each chunk, and the best of each of a few racks are its
*homes*. No job has a say in that, so an upload can leave each chunk where every job will look for it.

A worker only ever waits for those that rank above it. Its rank against another does not depend on who else is
in the pool. So no two can wait for each other, even while they disagree about the pool.

The first has nobody to wait for. Before it turns to the store, it asks whether those below it have the chunk
already: they were its homes before the pool grew.
"""

import math
from collections import Counter
from collections.abc import Sequence
from functools import lru_cache
from itertools import takewhile

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from kinmul.protocol.tasks import Address

# Two homes let a reader pass a frozen one. A small cohort gets more, about one chunk for each worker of the
# pool, since a few links would otherwise have to serve all of its readers.
FEWEST_HOMES, MOST_HOMES = 2, 6
DEPUTIES = 6  # that stand in for the homes. With 30% of the pool gone, one chunk in 15,000 then has nobody
NEAR = 32  # of a chunk's best workers. After fivefold growth, 999 chunks in 1,000 have an old home there
BALANCED_CHUNKS = 256  # a larger cohort evens out the homes' loads by itself

Route = tuple[Address, ...]  # the peers to ask, in order; the store comes after them

_EARLIER = np.tri(NEAR, k=-1, dtype=bool)


class Homes:
    def __init__(self, pool: Sequence[Address]) -> None:
        self.pool = pool
        self._keys = np.array([_key(each.name) for each in pool], np.uint64)
        self._racks = np.array([_key(each.rack or each.name) for each in pool], np.uint64)
        self._nearest = lru_cache(BALANCED_CHUNKS)(lambda digest: self.ranks([digest], NEAR)[0].tolist())

    def count(self, chunks: int) -> int:
        """How many homes each chunk of a cohort has."""
        return max(FEWEST_HOMES, min(MOST_HOMES, len(self.pool) // chunks))

    def of(self, digest: str, count: int) -> Route:
        places = self._nearest(digest)[:count] if count <= NEAR else self.ranks([digest], count)[0].tolist()
        return tuple(self.pool[at] for at in places)

    def above(self, name: str, digest: str) -> Route:
        """Whom a worker may wait for, best first. It need not be in the pool itself."""
        first = self._nearest(digest)[: MOST_HOMES + DEPUTIES]
        *scores, own = _scores([digest], np.append(self._keys[first], np.uint64(_key(name))))[0].tolist()
        before = takewhile(lambda each: each[1] != own, zip(first, scores, strict=True))
        return tuple(self.pool[at] for at, score in before if score > own)

    def near(self, name: str, digest: str) -> Route:
        """The other workers that are likeliest to have a chunk."""
        return tuple(each for each in self.of(digest, NEAR) if each.name != name)

    def ranks(self, digests: Sequence[str], count: int) -> NDArray[np.intp]:
        """For each chunk, the places in the pool of its first `count` workers. The racks take turns."""
        scores, wanted = ~_scores(digests, self._keys), max(count, NEAR)
        rows = np.arange(len(digests))[:, None]
        if wanted >= len(self.pool):
            best = scores.argsort(axis=1)
        else:
            best = scores.argpartition(wanted, axis=1)[:, :wanted]  # which saves sorting the rest
            best = best[rows, scores[rows, best].argsort(axis=1)]
        racks = self._racks[best[:, :NEAR]]
        size = racks.shape[1]
        turns = ((racks[:, :, None] == racks[:, None, :]) & _EARLIER[:size, :size]).sum(axis=2)
        best[:, :NEAR] = best[rows, turns.argsort(axis=1, kind="stable")]
        return best[:, :count]


class Routes:
    """Whom one worker asks for the chunks of one cohort."""

    def __init__(self, homes: Homes, me: str, chunks: int, digests: Sequence[str] = ()) -> None:
        """Given the cohort's `digests`, it asks a home less often the more of them that home has."""
        self._homes, self._me, self._count = homes, me, homes.count(chunks)
        self._digests = digests if chunks <= BALANCED_CHUNKS else ()
        self._loads: Counter[Address] | None = None  # a warm job never needs them

    def is_home(self, digest: str) -> bool:
        return any(each.name == self._me for each in self._homes.of(digest, self._count))

    def homes_of(self, digests: Sequence[str]) -> list[tuple[str, Route]]:
        """Returns each of these chunks with its homes, except those whose home this worker is."""
        pool = self._homes.pool
        homes = (tuple(pool[at] for at in each) for each in self._homes.ranks(digests, self._count).tolist())
        return [each for each in zip(digests, homes, strict=True) if all(h.name != self._me for h in each[1])]

    def to(self, digest: str) -> Route:
        """The homes in an order of this worker's own, and then the next in rank, in case all are away."""
        above, homes = self._homes.above(self._me, digest), self._homes.of(digest, self._count)
        if any(each.name == self._me for each in homes):
            return above
        if (loads := self._loads) is None:
            places = self._homes.ranks(self._digests, self._count).ravel().tolist()
            loads = self._loads = Counter(self._homes.pool[at] for at in places)

        def draw(home: Address) -> float:
            """Exponential, with the home's load as its mean."""
            return -math.log((1 + _key(self._me + digest + home.name)) / 2**64) * max(1, loads[home])

        deputies = [each for each in above if each not in homes]
        return *sorted((each for each in above if each in homes), key=draw), *deputies[:DEPUTIES]


def _key(name: str) -> int:
    return xxh3_64_intdigest(name.encode())


def _scores(digests: Sequence[str], keys: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Chunks by workers."""
    salts = np.array([int(digest[:16], 16) for digest in digests], np.uint64)
    mixed: NDArray[np.uint64] = (salts[:, None] ^ keys) * np.uint64(0x9E3779B97F4A7C15)
    return (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xBF58476D1CE4E5B9)
