"""Which store nodes hold a key. Every process works it out alone, from the nodes' names."""

from collections.abc import Iterable

from xxhash import xxh3_64_intdigest

COPIES = 2


def ranking(key: str, names: Iterable[str]) -> list[str]:
    """Rendezvous hashing: adding or removing a node leaves the order of the others as it was."""
    return sorted(names, key=lambda name: xxh3_64_intdigest(f"{name}/{key}".encode()))
