"""How many placement groups the objects are spread over, and which nodes hold each.

The store is full when its fullest node is. Ceph draws each group's nodes by lot, and the manager that would
even out the draw does not run here. See journal/a-ceph-that-grows.md.
"""

from collections import Counter
from collections.abc import Mapping

from kinmul.bundled.ceph.librados import DATA_POOL, INDEX_POOL
from kinmul.bundled.ceph.programs import COPIES

_SMALL_POOLS = (".rgw.root", "default.rgw.log", "default.rgw.control", "default.rgw.meta")
GROUPS_PER_NODE = 8  # so a node holds 24 copies or more, and one more than its share costs at most 4%

Places = Mapping[int, tuple[int, ...]]  # the OSDs of each group of the data pool, by the group's number


def pools(nodes: int) -> dict[str, int]:
    """The gateways' pools, and how many groups each needs. Only a power of two gives groups of one size."""
    groups = power_of_two(GROUPS_PER_NODE * nodes)
    return dict.fromkeys(_SMALL_POOLS, 1) | {INDEX_POOL: groups // GROUPS_PER_NODE, DATA_POOL: groups}


def power_of_two(at_least: int) -> int:
    return 1 << (at_least - 1).bit_length()


def moves(now: Places, before: Places, sizes: Mapping[int, int]) -> Places:
    """New places for some groups, so that no OSD holds more than its share by `sizes`.

    The bytes still lie where they were `before`, so copies that Ceph has only begun to make are moved first.
    """
    former = {group: before[group % len(before)] for group in now}  # a new group was split off that one
    places = {group: _anchored(osds, former[group], sizes) for group, osds in now.items()}
    held = Counter(osd for osds in places.values() for osd in osds)
    while move := _next_move(places, former, held, sizes):
        group, source, target = move
        places[group] = tuple(target if osd == source else osd for osd in places[group])
        held.update({source: -1, target: 1})
    return {group: osds for group, osds in places.items() if set(osds) != set(now[group])}


def _anchored(now: tuple[int, ...], former: tuple[int, ...], sizes: Mapping[int, int]) -> tuple[int, ...]:
    """Undoes a leap. Ceph forgets where we put a group when that is split, or one of its OSDs is given up."""
    if len(set(now) - set(former)) <= 1:
        return now
    return tuple(osd for osd in dict.fromkeys(former + now) if osd in sizes)[:COPIES]


def _next_move(
    places: Places, former: Places, held: Counter[int], sizes: Mapping[int, int]
) -> tuple[int, int, int] | None:
    """A group, the fullest OSD, and the emptiest that could take the group from it and still be less full."""
    source = max(sizes, key=lambda osd: held[osd] / sizes[osd])
    groups = sorted((g for g in places if source in places[g]), key=lambda g: (source in former[g], g))
    for target in sorted(sizes, key=lambda osd: (held[osd] + 1) / sizes[osd]):
        if (held[target] + 1) * sizes[source] >= held[source] * sizes[target]:
            break
        for group in groups:
            if target not in places[group]:
                return group, source, target
    return None
