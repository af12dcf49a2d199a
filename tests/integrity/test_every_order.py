"""The only ledger never answers without a confirmed change, in whatever order its faults come.

The real coordinator's code runs on a simulated ledger, a store and three workers. The ledger's machine stops
or crashes, and starts on its own disk, on a copy from any moment, or on an empty one. The coordinator's
folder is no help. At each step the store may be away or full, and any of the workers may be away. Once
the ledger lacks a change, any one worker's disk may go back too.

The calls that nobody waits for only add to what workers know, and multiply the states. So longer histories
take their worst outcome instead: every worker has a vote, and has learnt nothing.
"""

import asyncio
import contextlib
import copy
import itertools
import logging
import random
from collections import Counter
from dataclasses import dataclass, field
from types import SimpleNamespace

import msgspec
import pytest

from kinmul.errors import Refused, Unavailable
from kinmul.integrity import pool_witness
from kinmul.integrity.witness import Witness
from kinmul.ledger import marks
from kinmul.ops import configure
from kinmul.store.client import Missing
from tests import quick
from tests.integrity.rows import Rows
from tests.integrity.world import Loop

WORKERS = {
    name: SimpleNamespace(name=name, actor=name, host=name, machine=name, rack="", protocol=19)
    for name in "abc"
}
GROUPS = ["".join(group) for size in range(4) for group in itertools.combinations(WORKERS, size)]
ON_EVERY_DISK = -1  # a number that gives a worker its vote, and no knowledge
CONFIG = SimpleNamespace(nodes_of=lambda _: (), store_urls=["http://store"])


@dataclass
class State:
    """It also stands for the database, the store, the pool and the calls to workers."""

    most_numbers: int  # in one history. Each mark and each note takes one
    most_restarts: int
    tells_newcomers: bool = True
    rows: Rows = field(default_factory=lambda: Rows("0"))
    lacks: bool = False  # a confirmed change
    old: tuple[Rows, bool] | None = None  # a copy of the disk, and whether that lacks one
    went_back: bool = False
    has_an_old_witness: bool = False
    marks: frozenset[str] = frozenset()
    remembered: dict[tuple[str, str], int] = field(default_factory=dict)  # by worker and ledger
    seen: dict[str, int] = field(default_factory=dict)  # by the coordinator's process
    used: frozenset[str] = frozenset()
    numbers: int = 0

    cluster_id, config, up, store = "cluster", configure.fresh([]), "", "up"

    def role_of(self, worker):
        disks = [self.rows, *(self.old or ())[:1]]
        named = ((worker in each.witnesses, worker in each.former_witnesses) for each in disks)
        return *named, *sorted(
            (key[1], number) for key, number in self.remembered.items() if key[0] == worker
        )

    def key(self):
        """The same for states that differ only in the workers' names, or in the names of earlier runs."""

        def of(rows, run):
            numbers = (
                rows.issued,
                rows.stored,
                rows.recalled,
                rows.confirmed,
                rows.appointed,
                *rows.gaps.values(),
            )
            flags = rows.compared == run, rows.consulted == run, run in rows.gaps, rows.uncrashed
            return rows.ledger, numbers, flags, rows.unverified_from, rows.unmarked_from, bool(rows.lacking)

        disks = of(self.rows, self.rows.run), self.lacks, self.old and (of(self.old[0], "next"), self.old[1])
        memories = *sorted(map(self.role_of, WORKERS)), frozenset(self.seen.items()), self.used, self.marks
        return self.rows.run, disks, memories, self.went_back, self.has_an_old_witness, self.numbers

    def fork(self):
        other = copy.copy(self)
        other.rows = copy.copy(self.rows)
        return other

    async def run(self, sql, values, **_):
        before = self.rows.issued
        found = self.rows.execute(sql, values, clock=10 * (self.numbers + 1))
        self.numbers, self.rows.clock = self.numbers + (self.rows.issued != before), 0
        return found

    call = run

    async def read(self, kind, sql, values):
        return [] if "members" in sql else [msgspec.convert(row, kind) for row in await self.run(sql, values)]

    async def keys(self, _):
        return self.marks

    async def get(self, key):
        raise Missing(key)

    async def put(self, key, _):
        if self.store == "full":
            raise Refused("no-room", "the store is full")
        self.marks |= {key}

    def running_workers(self):
        return WORKERS

    def answering_workers(self):
        return {name: WORKERS[name] for name in self.up}

    async def exchange(self, worker, ledger, number):
        if worker.name not in self.up:
            return None
        if number > (before := self.remembered.get((worker.name, ledger), 0)):
            self.remembered = self.remembered | {(worker.name, ledger): number}
        return before if self.tells_newcomers else before or ON_EVERY_DISK

    async def serve(self, up, store, *, changes):
        """The coordinator does its duties beside these workers, and then perhaps takes a change."""
        self.up, self.store, has_store, ledger = up, store, store != "away", marks.Marks(self)
        ledger.state.seen, ledger.state.used = Counter(self.seen), {*self.used}
        pool = pool_witness.PoolWitness(CONFIG, "own", ledger, self, self)
        if not self.tells_newcomers:
            pool.tell_newcomers = lambda _: None
        witness, answers = Witness(ledger, self, pool=pool), False
        with contextlib.suppress(Unavailable):
            await (witness.round() if has_store else witness._apply_recorded_mismatch())
        with contextlib.suppress(Unavailable):
            if not has_store:
                await ledger._vouch()
            answers = not ledger.refusal and await marks._admits(self, ledger.state.seen)
            assert not (answers and self.lacks), "it answers without a confirmed change"
            if answers and changes:
                await asyncio.gather(witness.witnessed(), *([witness.round()] if has_store else []))
                self.old = self.old and (self.old[0], True)
                self.marks |= {"something was confirmed"}
        await asyncio.gather(*pool.calls)
        self.seen, self.used = dict(+ledger.state.seen), frozenset(ledger.state.used)
        return answers

    def copy_disk(self, *, stopped):
        self.old = copy.copy(self.rows), self.lacks
        self.old[0].uncrashed &= stopped

    def put_back(self, workers):
        """Their disks go back to the worst moment: they have a vote, and know of no change."""
        kept = {key: number for key, number in self.remembered.items() if key[0] not in workers}
        worst = {(name, self.rows.ledger): ON_EVERY_DISK for name in workers if self.tells_newcomers}
        self.remembered, self.has_an_old_witness = kept | worst, True

    def restart(self, end, disk, coordinator):
        run = str(int(self.rows.run) + 1)
        self.rows.uncrashed &= end != "crash"
        if end == "stop and copy":
            self.copy_disk(stopped=True)
        if disk == "old":
            self.rows, self.lacks = copy.copy(self.old[0]), self.old[1]
        if disk == "empty":
            self.rows, self.lacks = Rows(run, f"ledger-{run}"), "something was confirmed" in self.marks
        if coordinator == "restarts":
            self.seen, self.used = {}, frozenset()
        self.rows.run, self.went_back = run, self.went_back or disk != "own"
        if int(run) == self.most_restarts:
            self.old = None


async def steps_from(state):
    answers = await state.fork().serve("abc", "up", changes=False)
    assert answers or state.went_back, "it does not answer on its own disk, though all nodes are up"
    if int(state.rows.run) == state.most_restarts and not state.lacks:
        return
    if state.lacks and not state.has_an_old_witness:
        for worker in WORKERS:
            (after := state.fork()).put_back(worker)
            yield f"{worker} goes back", after
    groups = {tuple(sorted(map(state.role_of, group))): group for group in GROUPS}.values()
    for up, store in itertools.product(groups, ["up", "full", "away"]):
        answers = await (after := state.fork()).serve(up, store, changes=False)
        yield f"a round beside {up!r}, with the store {store}", after
        if answers and state.numbers < state.most_numbers:
            await (after := state.fork()).serve(up, store, changes=True)
            yield f"a change beside {up!r}, with the store {store}", after
    if int(state.rows.run) < state.most_restarts:
        (after := state.fork()).copy_disk(stopped=False)
        yield "copy", after
        ends = [(end, "own") for end in ("crash", "stop", "stop and copy")] + [("crash", "empty")]
        for end, disk in ends + [("crash", "old")] * bool(state.old):
            for coordinator in "restarts", "lives on":
                (after := state.fork()).restart(end, disk, coordinator)
                yield f"{end}, {disk} disk, the coordinator {coordinator}", after


async def explore(numbers, restarts, tells_newcomers=False):
    waiting, known = [(State(numbers, restarts, tells_newcomers), ())], set()
    for state, history in waiting:
        try:
            async for step, after in steps_from(state):
                if after.numbers <= state.most_numbers and (key := after.key()) not in known:
                    known.add(key)
                    waiting.append((after, (*history, step)))
        except AssertionError as error:
            raise AssertionError(f"{error} after: {'; '.join(history)}") from None
    return [state for state, _ in waiting]


@pytest.fixture
def every_state(monkeypatch, caplog, pytestconfig):
    if pytestconfig.option.quick:
        pytest.skip(quick.REASON)
    monkeypatch.setattr(pool_witness, "ABSENT_S", 0)
    caplog.set_level(logging.CRITICAL)
    with asyncio.Runner(loop_factory=lambda: Loop(random.Random(0))) as runner:
        yield lambda *limits: runner.run(explore(*limits))


@pytest.mark.parametrize("limits", [(3, 1, False), (2, 2, False), (2, 1, True)], ids=str)
def test_no_order_of_faults_lets_an_old_or_empty_ledger_answer(every_state, limits):
    states = every_state(*limits)
    assert any(each.lacks for each in states) and any(
        each.rows.confirmed > each.rows.stored for each in states
    )


@pytest.mark.parametrize(
    ("rule", "weaker"),
    [
        ("integrity.pool_witness.is_consulted", lambda _, heard: bool(heard)),
        ("integrity.pool_witness.is_witnessed", lambda _, told: bool(told)),
        ("integrity.pool_witness._left_after_one_old_disk", lambda group, told: len({*group} & {*told})),
        (
            "integrity.pool_witness.is_witnessed",
            lambda at, told: len(told) > 1 and {*told} >= {*at.witnesses},
        ),
        ("ledger.marks.Marks._has_outlived", lambda *_: True),
    ],
    ids=["one is heard", "one is told", "half are told", "new ones count at once", "anybody vouches"],
)
def test_each_rule_is_needed(every_state, monkeypatch, rule, weaker):
    monkeypatch.setattr(f"kinmul.{rule}", weaker)
    with pytest.raises(AssertionError, match="without a confirmed change"):
        every_state(3, 1)
