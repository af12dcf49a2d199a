"""The ring on which workers probe each other, and what their probes tell about a network partition."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Collection, Mapping

from xxhash import xxh3_64_intdigest

# The watcher of a silent worker takes over its duty, and so on. With a third of the pool frozen, one
# worker in 6,000 is then unwatched.
MOST_WATCHED = 8


def place(name: str) -> int:
    """The ring is in the order of the names' hashes, so that a rack's workers are far apart on it."""
    return xxh3_64_intdigest(name.encode())


def sides(missed: Mapping[str, Collection[str]]) -> dict[str, str]:
    """From whom each worker has missed, the side of each that is cut off from the pool's largest part.

    A worker reaches the first that follows it and that it has not missed. The sides are the connected
    components of these links, and each is named after one of its workers. It is only a hint.
    """
    if not any(missed.values()):
        return {}
    ring = sorted(missed, key=place)
    # A worker that has missed nobody is on the side of the next, so only the others need be joined.
    ends = [at for at, name in enumerate(ring) if missed[name]]
    parent = {at: at for at in ends}

    def root(at: int) -> int:
        at = ends[bisect_left(ends, at) % len(ends)]
        while parent[at] != at:
            parent[at] = parent[parent[at]]
            at = parent[at]
        return at

    for at in ends:
        following = ((at + step) % len(ring) for step in range(1, min(MOST_WATCHED + 1, len(ring))))
        parent[root(at)] = root(next((f for f in following if ring[f] not in missed[ring[at]]), at))
    if len(set(map(root, ends))) == 1:
        return {}
    roots = list(map(root, range(len(ring))))
    [(largest, _)] = Counter(roots).most_common(1)
    names = {side: name for name, side in sorted(zip(ring, roots, strict=True), reverse=True)}
    return {name: names[side] for name, side in zip(ring, roots, strict=True) if side != largest}
