"""The ring on which workers probe each other, and what their probes tell about a network partition."""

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
    parent = {name: name for name in ring}

    def root(name: str) -> str:
        while parent[name] != name:
            parent[name] = parent[parent[name]]
            name = parent[name]
        return name

    for at, name in enumerate(ring):
        following = (ring[(at + step) % len(ring)] for step in range(1, min(MOST_WATCHED + 1, len(ring))))
        first, second = sorted(
            [root(name), root(next((f for f in following if f not in missed[name]), name))]
        )
        parent[second] = first
    [(largest, _)] = Counter(map(root, ring)).most_common(1)
    return {name: root(name) for name in ring if root(name) != largest}
