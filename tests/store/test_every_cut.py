"""A power cut at any moment of any history, after which one node is dead and another may be on an old disk.

The rules are the real ones. Of Ceph, the model keeps the monitors' map, the placement groups of three nodes,
their peering, and writes on two or three disks. Each write is followed by a mark, in any one group, and by a
stamp. Even a node that Ceph has given up gets the stamp, since one that lacks it only makes the others wait.
Before the cut, nodes leave and return on their own disks. test_every_order.py has the rules for that.

The tests try every history of `EVENTS` events. Run as a module, it tries longer ones, and five nodes too.
"""

import itertools
from functools import cache
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from kinmul.bundled.ceph import maps, pairs
from kinmul.bundled.ceph.programs import COPIES, FEWEST_COPIES, MONITORS
from kinmul.bundled.ceph.reports import Report
from kinmul.config import Node
from tests.integrity.test_every_election import reachable
from tests.open_bugs.marker import BugShows, open_bug

EVENTS = {3: 7, 4: 5}  # by the number of nodes
NODES = [Node(name=f"store-{n}", role="store", host=f"10.0.0.{n}", port=7300) for n in range(5)]


class Disk(NamedTuple):
    map: maps.OsdMap  # its OSD's, and its monitor's if it has one
    writes: tuple  # for each group, the last write that it has
    mark: int = 1
    peered_at: int = 1
    stamp: int = 1


class Store(NamedTuple):
    disks: tuple
    map: maps.OsdMap
    active: frozenset  # the groups that have peered since one of their OSDs last came or went
    writes: tuple  # for each group, the last that was confirmed
    mark: int = 1
    copy: tuple = ()  # a node, and its disk at some earlier moment
    events: int = 0

    @property
    def groups(self):
        return groups_of(len(self.disks))

    @property
    def up(self):
        return {each.osd for each in self.map.osds if each.up}

    def changing(self, nodes, change):
        return self._replace(disks=tuple(change(n, d) if n in nodes else d for n, d in enumerate(self.disks)))


@cache
def groups_of(size):
    """One for any three nodes, and at least two."""
    return list(itertools.combinations(range(size), COPIES)) * (1 + (size == COPIES))


def whole(size):
    first = maps.OsdMap(1, tuple(maps.Osd(n, 1, 1, 1, 0) for n in range(size)))
    writes = (1,) * len(groups_of(size))
    return Store((Disk(first, writes),) * size, first, frozenset(range(len(writes))), writes)


def who_hears(store):
    """Every OSD that is up gets each new map at once. One test below does without that."""
    return store.up


def decided(store, nodes, **fields):
    osds = tuple(replace(each, **fields) if each.osd in nodes else each for each in store.map.osds)
    store = store._replace(map=maps.OsdMap(store.map.epoch + 1, osds))
    return store.changing(who_hears(store), lambda _, disk: disk._replace(map=store.map))


def comings_and_goings(store):
    everybody, now = range(len(store.disks)), store.map.epoch + 1
    for nodes in (*itertools.combinations(everybody, 1), *itertools.combinations(store.up, 2)):
        fields = {"up": 0, "down_at": now} if nodes[0] in store.up else {"up": 1, "up_from": now}
        after = decided(store, nodes, **fields)
        if sum(n < MONITORS for n in after.up) > 1:  # or else nothing is decided until the power fails
            stirred = {g for g, members in enumerate(store.groups) if set(members) & set(nodes)}
            yield after._replace(active=store.active - stirred)


def peerings(store):
    """Of all groups that can, or of all but one."""
    able = {}
    for g, members in enumerate(store.groups):
        acting = store.up & set(members)
        is_complete = any(store.disks[n].writes[g] == store.writes[g] for n in acting)
        if g not in store.active and len(acting) >= FEWEST_COPIES and is_complete:
            able[g] = acting
    for groups in filter(None, (able.keys() - {late} for late in (None, *able))):
        after = decided(store, {min(able[g]) for g in groups}, up_thru=store.map.epoch)
        after = replicated(after._replace(active=store.active | groups), groups)
        if len(after.active) == len(after.groups):
            after = after.changing(after.up, lambda _, disk: disk._replace(peered_at=disk.map.epoch))
        yield after


def replicated(store, groups):
    def level(n, disk):
        mine = {g for g in groups if n in store.groups[g]}
        writes = tuple(store.writes[g] if g in mine else own for g, own in enumerate(disk.writes))
        gets_the_mark = any(store.writes[g] == -store.mark for g in mine)
        return disk._replace(writes=writes, mark=store.mark if gets_the_mark else disk.mark)

    return store.changing(store.up, level)


def changes(store):
    """A write to every active group. That of the group with the mark is the negative one."""
    mark = store.mark + 1
    for marked in store.active:
        new = {g: -mark if g == marked else mark for g in store.active}
        writes = tuple(new.get(g, last) for g, last in enumerate(store.writes))
        after = replicated(store._replace(writes=writes, mark=mark), store.active)
        yield after.changing(range(MONITORS), lambda _, disk: disk._replace(stamp=mark))


def every_history(size, events):
    def steps(store):
        if store.events < events:
            # The monitors' nodes are all alike, and so are the others.
            copies = [store._replace(copy=(n, store.disks[n])) for n in {0, size - 1} if not store.copy]
            for after in (*comings_and_goings(store), *peerings(store), *changes(store), *copies):
                yield after._replace(events=store.events + 1)

    return reachable(steps, whole(size), same=lambda store: store._replace(events=0))


def go_on(store, disks, dead):
    """As `Supervisor.join` on each of the nodes that have these disks."""
    silent, size = NODES[dead], len(store.disks)
    reports = {
        NODES[n]: Report(
            monitor_version=disk.map.epoch * (n < MONITORS),
            monitor_epoch=disk.map.epoch * (n < MONITORS),
            disk_epoch=disk.map.epoch,
            has_last_mark=(disk.mark if size == COPIES else disk.stamp) == store.mark,
            had_caught_up=disk.map.had_caught_up(NODES[n], disk.peered_at, silent),
        )
        for n, disk in disks.items()
    }
    if dead < MONITORS and not pairs.are_current(size, reports):
        return False
    agreed = max((disk.map for n, disk in disks.items() if n < MONITORS), key=lambda each: each.epoch)
    said = {NODES[n]: agreed.testimony(NODES[n], disk.peered_at, silent) for n, disk in disks.items()}
    own = said.pop(first := min(said, key=NODES.index))
    peers = [node for node in NODES[:size] if node != first]
    others = {node: Report(testimony=each) for node, each in said.items()}
    return size == COPIES or silent not in maps.needed(own, peers, others)


def losses(size, events=None):
    for store in every_history(size, events or EVENTS[size]):
        for dead in range(size):
            disks = dict(enumerate(store.disks)) | dict([store.copy] * bool(store.copy))
            del disks[dead]
            kept = (
                any(disks[n].writes[g] == store.writes[g] for n in members if n != dead)
                for g, members in enumerate(store.groups)
            )
            if not all(kept) and go_on(store, disks, dead):
                yield dead, store


@pytest.mark.parametrize("size", [3, 4])
def test_nodes_that_go_on_have_every_confirmed_write(size):
    assert next(losses(size), None) is None


@pytest.mark.parametrize("size", [3, 4, 5])
def test_they_go_on_if_no_other_node_than_the_dead_one_was_away(size):
    """N1201."""
    cuts = 0
    for store in every_history(size, events=3):
        for dead in range(size) if len(store.active) == len(store.groups) else ():
            disks = {n: disk for n, disk in enumerate(store.disks) if n != dead}
            if store.up >= disks.keys():
                cuts += 1
                assert go_on(store, disks, dead), store
    assert cuts > 10 * size


@open_bug("N2916")
def test_four_go_on_if_one_left_just_before_the_others_and_no_disk_is_old():
    for store in every_history(4, events=2):
        for dead in store.up if len(store.up) == 3 else ():
            if not go_on(store, {n: disk for n, disk in enumerate(store.disks) if n != dead}, dead):
                raise BugShows


def test_of_three_nodes_one_that_was_in_service_is_enough():
    """N1664."""
    for store in every_history(3, events=4):
        for dead in range(3) if len(store.active) == len(store.groups) else ():
            assert go_on(store, {n: disk for n, disk in enumerate(store.disks) if n != dead}, dead), store


def careless(**assumed):
    """The monitors' rule, given reports that say what it hopes to hear."""
    rule = pairs.are_current
    return lambda nodes, reports: rule(nodes, {n: replace(each, **assumed) for n, each in reports.items()})


@pytest.mark.parametrize(
    ("size", "where", "rule", "instead"),
    [
        (3, pairs, "are_current", careless(has_last_mark=True)),
        (3, pairs, "are_current", careless(had_caught_up=True)),
        (4, pairs, "are_current", careless(has_last_mark=True)),
        (4, maps.OsdMap, "had_caught_up", lambda *_: True),
        (4, maps.OsdMap, "testimony", lambda _, node, peered_at, silent: f"{silent.name} 1"),
    ],
)
def test_the_model_finds_what_a_careless_rule_forgets(monkeypatch, size, where, rule, instead):
    monkeypatch.setattr(where, rule, instead)
    assert next(losses(size), None)


def test_nothing_is_lost_although_the_nodes_without_a_monitor_hear_of_no_new_map(monkeypatch):
    """N2500."""
    monkeypatch.setitem(globals(), "who_hears", lambda store: {n for n in store.up if n < MONITORS})
    assert next(losses(4), None) is None

    def one_stamp_is_enough(nodes, reports):
        has_one = any(each.has_last_mark for each in reports.values())
        return rule(nodes, {n: replace(each, has_last_mark=has_one) for n, each in reports.items()})

    rule = pairs.are_current
    monkeypatch.setattr(pairs, "are_current", one_stamp_is_enough)
    assert next(losses(4), None), "the model would miss a loss"


def test_two_monitors_do_not_go_on_beside_an_osd_that_has_a_later_map():
    """They would give another map the same number."""
    report = Report(monitor_version=9, monitor_epoch=5, disk_epoch=5, has_last_mark=True)
    monitors = dict.fromkeys(NODES[:2], report)
    assert pairs.are_current(4, monitors | {NODES[3]: Report(disk_epoch=5)})
    assert not pairs.are_current(4, monitors | {NODES[3]: Report(disk_epoch=6)})


if __name__ == "__main__":
    for nodes, length in (3, 10), (4, 7), (5, 5):
        assert next(losses(nodes, length), None) is None
        print(f"{nodes} nodes lose nothing in {length} events")
