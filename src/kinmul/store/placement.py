"""Which store nodes hold a key. Every process works it out alone, from the nodes' names."""

import enum
from collections.abc import Iterable, Set

from xxhash import xxh3_64_intdigest

COPIES = 2


def ranking(key: str, names: Iterable[str]) -> list[str]:
    """Rendezvous hashing: adding or removing a node leaves the order of the others as it was."""
    return sorted(names, key=lambda name: xxh3_64_intdigest(f"{name}/{key}".encode()))


class Duty(enum.Enum):
    NOTHING = enum.auto()
    FETCH = enum.auto()
    DROP = enum.auto()


def homes(key: str, holders: Set[str], takers: Set[str]) -> list[str]:
    """The nodes that should hold `key`: the first of those that hold it or can be expected to take it."""
    return ranking(key, holders | takers)[:COPIES]


def duty(me: str, key: str, holders: Set[str], takers: Set[str]) -> Duty:
    """A copy is dropped only while two nodes ranked above its holder have one.

    The ranking is the same everywhere, so however the nodes' views differ, the first two holders never drop.
    """
    wanted = homes(key, holders, takers)
    if me in wanted:
        return Duty.NOTHING if me in holders else Duty.FETCH
    return Duty.DROP if me in holders and holders >= set(wanted) else Duty.NOTHING
