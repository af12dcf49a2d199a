"""The rules by which three store nodes may serve, in every order of stops, crashes, bad disks and starts.

The rules are the real ones. Of Ceph, the model keeps that any two nodes which have joined go on from the
newer of their disks, and that each change among them is followed by a confirmed write.

The tests try every order of `EVENTS` events. Run as a module, it goes on until it finds no new state.
"""

import itertools
import math
from functools import cache
from typing import NamedTuple

import pytest

from kinmul.bundled.ceph import pairs, placement, rules, seals
from kinmul.bundled.ceph.reports import Group, Heard, Report
from kinmul.config import Node

NODES = [Node(name=f"store-{n}", role="store", host=f"10.0.0.{n}", port=7300) for n in range(3)]
ALL = range(3)
EVENTS = 9
DOWN, LOOKING, SEALED, IN_DOUBT, EMPTY, JOINED = "down", "looking", "sealed", "in doubt", "empty", "joined"


class Machine(NamedTuple):
    version: int = 0  # of its disk; 0 is an empty one
    seal: seals.Seal | None = None
    heard: tuple = (None,) * 3  # of each node's starts
    absent: tuple = (0,) * 3
    phase: str = DOWN
    start: str = ""

    def after_a_crash(self):
        if self.phase == DOWN:
            return self
        heard = tuple(each and Heard(each.last) for each in self.heard)
        return self._replace(seal=None, heard=heard, phase=DOWN, start="")


class Forgot(Exception):
    """Two nodes serve without a confirmed write."""


class World:
    """The first machine's disk may be copied at any time. That copy may be put back, or one disk emptied."""

    def __init__(self, machines, copy, confirmed, may_strike, has_ledger):
        self.machines, self.copy, self.confirmed = list(machines), copy, confirmed
        self.may_strike, self.has_ledger = may_strike, has_ledger
        self._serving = self.joined()

    def joined(self):
        return tuple(n for n in ALL if self.machines[n].phase == JOINED)

    def up(self):
        return [n for n in ALL if self.machines[n].phase != DOWN]

    def state(self):
        """With versions and starts renamed in order, so that there are only so many."""
        machines, names = [*self.machines, self.copy], {"": ""}
        versions = sorted(
            {0, self.confirmed, *(v for each in machines for v in (each.version, *each.absent))}
        )
        sealed = {each.seal.start for each in machines if each.seal} | {each.start for each in machines}

        def rank(version):
            return 2 * versions.index(version)

        def name(start):
            return names.setdefault(start, str(len(names))) if start in sealed else "past"

        def heard(starts, of):
            is_asked = of.phase != DOWN and of.seal and starts == Heard(of.start, of.seal.start)
            return starts and Heard(name(starts.last), name(starts.before) if is_asked else "")

        *machines, copy = (
            Machine(
                rank(each.version),
                each.seal and seals.Seal(name(each.seal.start), each.seal.keepers),
                tuple(map(heard, each.heard, self.machines)),
                tuple(map(rank, each.absent)),
                each.phase,
                name(each.start),
            )
            for each in machines
        )
        return tuple(machines), copy, rank(self.confirmed), self.may_strike, self.has_ledger

    def events(self):
        for n, each in enumerate(self.machines):
            if each.phase == DOWN:
                yield "start", n
                yield from [("empty", n)] * self.may_strike
            else:
                yield "crash", n
                yield from (("stop", n, keeper) for keeper in ALL if keeper != n and each.phase == JOINED)
        yield from [("copy_disk",)] * self.may_strike
        yield from [("put_back",)] * bool(self.copy.version and self.machines[0].phase == DOWN)

    def start(self, n):
        self._change(n, phase=LOOKING if self.machines[n].version else EMPTY, start="new")

    def crash(self, n):
        self.machines[n] = self.machines[n].after_a_crash()

    def stop(self, n, keeper):
        seal = seals.Seal(self.machines[n].start, (NODES[keeper].name,))
        self.crash(n)
        self._change(n, seal=seal)

    def copy_disk(self):
        self.copy = self.machines[0].after_a_crash()

    def put_back(self):
        self.machines[0], self.copy, self.may_strike = self.copy, Machine(), False

    def empty(self, n):
        self.machines[n], self.copy, self.may_strike = Machine(), Machine(), False

    def settle(self, order):
        for n, other in itertools.permutations(self.up(), 2):
            heard, start = list(self.machines[n].heard), self.machines[other].start
            if (last := heard[other].last if heard[other] else "") != start:
                heard[other] = Heard(start, last)
                self._change(n, heard=tuple(heard))
        before = None
        while before != (before := [*self.machines]):
            for n in order:
                self._serve()
                self._advance(n)
                self._serve()

    def _change(self, n, **fields):
        self.machines[n] = self.machines[n]._replace(**fields)

    def _serve(self):
        if self._serving != (joined := self.joined()) and len(joined) > 1:
            if max(self.machines[n].version for n in joined) < self.confirmed:
                raise Forgot
            self.confirmed += 2
            for n in joined:
                absent = tuple(at * (m not in joined) for m, at in enumerate(self.machines[n].absent))
                self._change(n, version=self.confirmed, absent=absent)
        self._serving = joined

    def _advance(self, n):
        """As `Supervisor.join`."""
        if (own := self.machines[n]).phase in (DOWN, JOINED):
            return
        node, peers = NODES[n], [each for each in NODES if each != NODES[n]]
        others = {NODES[m]: self._report(m) for m in self.up() if m != n}
        if own.phase == LOOKING:
            if self.has_ledger and pairs.waits(node, self._report(n), peers, others):
                return
            if self.has_ledger and pairs.third_is_missing(node, others):
                [third] = set(ALL) - set(self.up())
                version = pairs.absence_of(NODES[third], {node: self._report(n), **others})
                for m in self.up():
                    (absent := list(self.machines[m].absent))[third] = version or self.confirmed
                    self._change(m, absent=tuple(absent))
                self._change(n, phase=JOINED, seal=None)
            elif own.seal and not any(any(self.machines[m].absent) for m in self.up()):
                self._change(n, phase=SEALED)
            else:
                self._change(n, phase=IN_DOUBT, seal=None)
        elif not (start := self._start(n)).waits(others):
            if own.phase == SEALED:
                self._change(n, phase=JOINED if start.is_vouched_for else IN_DOUBT, seal=None)
            elif not (
                rules.wait_when_empty(node, False, peers, others)
                if own.phase == EMPTY
                else rules.monitor_waits_in_doubt(own.version, node, peers, others)
            ):
                self._change(n, phase=JOINED)

    def _start(self, n):
        start = seals.Start(NODES[n], [each for each in NODES if each != NODES[n]], self.machines[n].seal)
        start.id = self.machines[n].start
        start.waits({NODES[m]: Report(heard=_by_name(self.machines[m].heard)) for m in self.up() if m != n})
        return start

    def _report(self, n):
        own, joined = self.machines[n], self.joined()
        votes = n in joined and len(joined) > 1
        return Report(
            in_use=bool(own.version),
            heard=_by_name(own.heard),
            absent=_by_name(own.absent),
            waiting_for="" if n in joined else "the others",
            empty=own.phase == EMPTY,
            in_doubt=own.phase in (LOOKING, IN_DOUBT) and not own.seal,
            monitor_version=0 if votes else own.version,
            monitor_started=n in joined,
            has_last_mark=own.version == self.confirmed,
            monitor_epoch=own.version,
            disk_epoch=own.version,
            had_caught_up=True,  # here that takes no time; test_every_cut.py has the steps
            quorum=len(joined) * votes,
            osd_epoch=votes,
            groups=_groups(joined) * votes,
        )


@cache
def _groups(acting):
    sizes = enumerate(placement.pools(3).values())
    return tuple(
        Group(f"{pool}.{n:x}", frozenset({"active"}), 1, acting) for pool, size in sizes for n in range(size)
    )


def _by_name(values):
    return {node.name: value for node, value in zip(NODES, values, strict=True) if value}


def every_world(has_ledger, events=EVENTS):
    heard = [tuple(None if m == n else Heard(f"s{m}") for m in ALL) for n in ALL]
    machines = [Machine(2, heard=heard[n], phase=JOINED, start=f"s{n}") for n in ALL]
    seen = dict.fromkeys(states := [World(machines, Machine(), 2, True, has_ledger).state()], 0)
    for state in states:
        yield (world := World(*state))
        for event, *arguments in world.events() if seen[state] < events else ():
            waiting = {*world.up(), *arguments} - {*world.joined()}
            for order in itertools.permutations(waiting) if event == "start" else [ALL]:
                getattr(later := World(*state), event)(*arguments)
                later.settle(order)
                if (reached := later.state()) not in seen:
                    seen[reached] = seen[state] + 1
                    states.append(reached)


@pytest.mark.parametrize("has_ledger", [True, False])
def test_no_confirmed_write_is_forgotten_and_current_disks_serve(has_ledger, events=EVENTS):
    for world in every_world(has_ledger, events):
        current = [n for n in world.up() if world.machines[n].version == world.confirmed]
        if len(world.up()) == 3 or (has_ledger and len(current) == 2):
            assert list(world.joined()) == world.up(), world.state()


@pytest.mark.parametrize(
    ("has_ledger", "where", "rule", "careless"),
    [
        (False, seals.Start, "is_vouched_for", property(lambda start: bool(start._found))),  # as before N901
        (False, rules, "monitor_waits_in_doubt", lambda *_: ""),
        (True, rules, "wait_when_empty", lambda *_: ""),
        (True, pairs, "are_current", lambda _, reports: len(reports) > 1),
    ],
)
def test_the_model_finds_what_a_careless_rule_forgets(monkeypatch, has_ledger, where, rule, careless):
    monkeypatch.setattr(where, rule, careless)
    with pytest.raises(Forgot):
        list(every_world(has_ledger))


@pytest.mark.parametrize("keeper", [1, 2])
def test_the_first_two_that_were_stopped_in_turn_go_on_without_the_last(keeper):
    """N1664."""
    world = next(every_world(has_ledger=True))
    for event, *arguments in ("stop", 0, keeper), ("stop", 1, 2), ("stop", 2, 1), ("start", 0), ("start", 1):
        getattr(world, event)(*arguments)
        world.settle(ALL)
    assert world.joined() == (0, 1)


if __name__ == "__main__":
    for each in True, False:
        test_no_confirmed_write_is_forgotten_and_current_disks_serve(each, math.inf)
