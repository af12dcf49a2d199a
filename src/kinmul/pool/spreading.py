"""Which workers keep an input chunk for the rest of the pool, and whom the others ask for it.

Rendezvous hashing ranks the pool's workers for each chunk, and the first few are its *homes*. No job has a
say in that, so the worker that confirms an upload can leave each chunk where every job will look for it.

A worker only ever asks those that rank above it, and the first asks the store. A worker's rank against
another does not depend on who else is in the pool. So no two can wait for each other, even while they
disagree about the pool.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from kinmul.protocol.tasks import Address

# Two homes let a reader pass a frozen one. A small cohort gets more, about one chunk for each worker of the
# pool, since a few links would otherwise have to serve all of its readers.
FEWEST_HOMES, MOST_HOMES = 2, 6
ASKED_BY_A_HOME = 3  # other homes, before the store
BALANCED_CHUNKS = 256  # a larger cohort evens out the homes' loads by itself

Route = tuple[Address, ...]  # the peers to ask, in order; the store comes after them


class Homes:
    def __init__(self, pool: Sequence[Address]) -> None:
        self.pool = pool
        self._keys = np.array([_key(each.name) for each in pool], np.uint64)

    def count(self, chunks: int) -> int:
        """How many homes each chunk of a cohort has."""
        return max(FEWEST_HOMES, min(MOST_HOMES, len(self.pool) // chunks))

    def of(self, digest: str, count: int) -> Route:
        return tuple(self.pool[at] for at in self.ranks([digest], count)[0])

    def above(self, name: str, digest: str) -> Route:
        """Whom a worker asks for a chunk that it was itself asked for."""
        return self.of(digest, min(ASKED_BY_A_HOME, self.rank(name, digest)))

    def rank(self, name: str, digest: str) -> int:
        """How many rank above this worker, which need not be in the pool itself."""
        own = _scores([digest], np.array([_key(name)], np.uint64))
        return int((_scores([digest], self._keys) > own).sum())

    def ranks(self, digests: Sequence[str], count: int) -> NDArray[np.intp]:
        """For each chunk, the places in the pool of its first `count` workers."""
        scores = ~_scores(digests, self._keys)
        if count >= len(self.pool):
            return np.argsort(scores, axis=1)
        first = np.argpartition(scores, count, axis=1)[:, :count]  # which saves sorting the rest
        return np.take_along_axis(first, np.argsort(np.take_along_axis(scores, first, 1), axis=1), 1)


class Routes:
    """Whom one worker asks for the chunks of one cohort."""

    def __init__(self, homes: Homes, me: str, chunks: int, digests: Sequence[str] = ()) -> None:
        """Given the cohort's `digests`, it asks a home less often the more of them that home has."""
        self._homes, self._me, self._count = homes, me, homes.count(chunks)
        self._digests = digests if chunks <= BALANCED_CHUNKS else ()
        self._loads: NDArray[np.intp] | None = None  # a warm job never needs them

    def is_home(self, digest: str) -> bool:
        return self._homes.rank(self._me, digest) < self._count

    def to(self, digest: str) -> Route:
        """The homes in an order of this worker's own, and then the next in rank, in case all are away."""
        pool, own = self._homes.pool, self._homes.rank(self._me, digest)
        if own < self._count:
            return self._homes.above(self._me, digest)
        homes, deputy = np.split(self._homes.ranks([digest], min(own, self._count + 1))[0], [self._count])
        if self._loads is None:
            places = self._homes.ranks(self._digests, self._count).ravel()
            self._loads = np.bincount(places, minlength=len(pool)).clip(1)
        draws = np.random.default_rng(_key(self._me + digest)).exponential(self._loads[homes])
        return tuple(pool[at] for at in (*homes[np.argsort(draws)], *deputy))


def _key(name: str) -> int:
    return xxh3_64_intdigest(name.encode())


def _scores(digests: Sequence[str], keys: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Chunks by workers."""
    salts = np.array([int(digest[:16], 16) for digest in digests], np.uint64)
    mixed: NDArray[np.uint64] = (salts[:, None] ^ keys) * np.uint64(0x9E3779B97F4A7C15)
    return (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xBF58476D1CE4E5B9)
