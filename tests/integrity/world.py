"""Coordinators that run the real marks, on a simulated ledger, store, disks and clock. A seed replays it."""

import asyncio
import contextlib
import copy
import json
import random
import selectors
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from kinmul.coordinator import maintenance
from kinmul.errors import Refused, Unavailable
from kinmul.integrity.memory import FILE, Memory
from kinmul.integrity.witness import Witness
from kinmul.ledger import marks
from kinmul.ledger.marks import Marks, now
from kinmul.ops import configure
from kinmul.store.client import Missing
from kinmul.store.keys import MARKS
from tests.integrity.rows import Rows

DUTIES = maintenance.compare, maintenance.watch, maintenance.hear_witnesses, maintenance.report_to_witnesses


class Loop(asyncio.SelectorEventLoop):
    """It leaps to its next timer, and does a thread's work itself, a little later."""

    def __init__(self, luck: random.Random) -> None:
        self.clock, self.luck, selector = 1000.0, luck, selectors.SelectSelector()
        selector.select = self._leap
        super().__init__(selector)

    def _leap(self, seconds):
        self.clock += seconds
        return []

    def time(self):
        return self.clock

    async def run_in_executor(self, _, work):
        await travel(self.luck)
        return work()


async def travel(luck: random.Random) -> None:
    """Mostly a millisecond, and now and then long enough for anything to overtake."""
    await asyncio.sleep(luck.uniform(0, 0.3 if luck.random() < 0.05 else 0.002))


@dataclass(eq=False)
class Request:
    at: "Coordinator"
    is_job: bool
    began: float
    before: int = 0  # the last number that a ledger without it may have issued
    confirmed_at: float | None = None
    known_to: set[object] = field(default_factory=set)  # whose disks could show its loss at that moment
    forgetful: set["Coordinator"] = field(default_factory=set)  # who have lost their process and files since


class Ledger:
    """Stands for `Database`. Each state that it has had is a disk that may be put back."""

    def __init__(self, luck: random.Random) -> None:
        self.luck, self.rows, self.requests = luck, Rows("0"), frozenset[Request]()
        self.disks = [(copy.copy(self.rows), self.requests)]
        self.loses_answers = True
        self.listeners: list[asyncio.Queue[str]] = []

    def execute(self, sql, values):
        found = self.rows.execute(sql, values, clock=int(now() * 1e6))
        self.commit()
        if message := values.get("request") or (sql == marks._REPORT and found and json.dumps(values)):
            for listener in self.listeners:
                listener.put_nowait(message)
        return found

    def commit(self, *requests: Request) -> None:
        self.requests |= {*requests}
        if self.disks[-1] != (self.rows, self.requests):
            self.disks.append((copy.copy(self.rows), self.requests))

    def restart(self) -> None:
        self.rows.run = str(self.luck.random())

    def go_back(self) -> None:
        rows, self.requests = self.luck.choice(self.disks[-self.luck.choice([4, 8, 16, 1000]) :])
        self.rows, self.went_back_to = copy.copy(rows), rows.issued

    async def run(self, sql, values, **_):
        await travel(self.luck)
        found = self.execute(sql, values)
        await travel(self.luck)
        if self.loses_answers and self.luck.random() < 0.005:
            raise Unavailable("the answer was lost")
        return found

    async def listen(self, _):
        self.listeners.append(messages := asyncio.Queue())
        while message := await messages.get():
            await travel(self.luck)
            if not self.loses_answers or self.luck.random() > 0.02:
                yield message

    async def read(self, kind, sql, values):
        return [msgspec.convert(row, kind) for row in await self.run(sql, values)]


class Connection:
    """It does not outlive the run of the ledger that it met."""

    def __init__(self, ledger: Ledger) -> None:
        self.ledger, self.run = ledger, ledger.rows.run

    async def arrive(self) -> None:
        await travel(self.ledger.luck)
        if self.run != self.ledger.rows.run:
            raise Unavailable("the connection was lost")

    async def call(self, sql, values):
        await self.arrive()
        return self.ledger.execute(sql, values)


class Store:
    cluster_id, config = "cluster", configure.fresh([])

    def __init__(self, luck: random.Random) -> None:
        self.luck, self.disks, self.is_full, self.awake = luck, [frozenset[str]()], False, asyncio.Event()
        self.awake.set()
        self.slow_s = luck.choice([0, 0.03, 0.3])  # so that jobs are confirmed well before their marks

    async def _call(self, operation):
        async def serve():
            await travel(self.luck)
            await asyncio.sleep(self.slow_s)
            await self.awake.wait()
            return operation(self.disks[-1])

        answer = await asyncio.shield(serve())  # it is served even if the caller has crashed
        await travel(self.luck)
        return answer

    async def keys(self, _):
        return await self._call(sorted)

    async def get(self, key):
        if not await self._call(lambda held: key in held):
            raise Missing(key)

    async def put(self, key, _):
        if self.is_full:
            raise Refused("no-room", "the store is full")
        await self._call(lambda held: self.disks.append(held | {key}))

    async def delete(self, keys):
        await self._call(lambda held: self.disks.append(held - {*keys}))


class Coordinator:
    def __init__(self, world: "World", name: str) -> None:
        self.world, self.name, self.tasks = world, name, []
        self.files = Path(name, FILE), Path(f"beside-{name}")
        self.start()

    def start(self) -> None:
        self.crash()
        self.marks = Marks(self.world.ledger)
        self.memory = Memory(self.marks, Path(self.name), self.files[1])
        self.witness = Witness(self.marks, self.world.store, self.memory, self.name, self.world.names)
        self.tasks = [asyncio.create_task(self._repeat(task)) for task in DUTIES]

    def crash(self) -> None:
        if self.tasks:
            self.tasks += filter(None, [self.memory._saving, self.witness._noting])
        while self.tasks:
            self.tasks.pop().cancel()

    def lose_everything(self) -> None:
        self.crash()
        for path in self.files:
            self.world.files.pop(path, None)
        for request in self.world.requests:
            request.forgetful.add(self)

    def ask(self, *, is_job: bool) -> None:
        if self.tasks:
            self.world.requests.append(request := Request(self, is_job, now()))
            self.tasks.append(asyncio.create_task(self._serve(request)))

    async def _repeat(self, task) -> None:
        while True:
            await asyncio.sleep(await task(self))

    async def _serve(self, request: Request) -> None:
        with contextlib.suppress(Unavailable):
            await self.marks.admit(connection := Connection(ledger := self.world.ledger))
            await connection.arrive()
            self.world.uses += [(self, lost) for lost in self.world.lost()]
            ledger.commit(request)
            request.before = ledger.rows.issued
            await self.witness.witnessed(is_job=request.is_job)
            # A known limit is left out: a change that goes to one disk, and gets its number from another.
            if request in ledger.requests or ledger.rows.issued == ledger.went_back_to:
                request.confirmed_at, request.known_to = now(), self.world.disks_beyond(request.before)


class World:
    def __init__(self, luck: random.Random, files: dict[Path, dict[str, int]]) -> None:
        self.luck, self.files, self.ledger, self.store = luck, files, Ledger(luck), Store(luck)
        self.requests: list[Request] = []
        self.uses: list[tuple[Coordinator, Request]] = []  # who used a ledger that lacked which
        self.names = "abc"[: luck.randint(1, 3)]
        self.coordinators = [Coordinator(self, name) for name in self.names]

    def lost(self) -> list[Request]:
        return [each for each in self.requests if each.confirmed_at and each not in self.ledger.requests]

    def disks_beyond(self, number: int) -> set[object]:
        """The store if it has a later mark, and the coordinators that have a later number in both files."""
        reached = {
            self.store: max((int(key.removeprefix(MARKS)[:20]) for key in self.store.disks[-1]), default=0)
        }
        for each in self.coordinators:
            reached[each] = min(self.files.get(path, {}).get(Rows.ledger, 0) for path in each.files)
        return {holder for holder, latest in reached.items() if latest > number}

    async def swap_the_ledgers_disk(self) -> None:
        self.ledger.go_back(), self.ledger.restart()
        for coordinator in self.coordinators:
            await self._strike(self.luck.choice(["none", "crash", "start", "wipe"]), coordinator)

    async def play(self, steps: int, *faults: str) -> None:
        """Sends requests, and now and then strikes with one of these faults."""
        for _ in range(steps):
            await asyncio.sleep(self.luck.uniform(0, self.luck.choice([0.002, 0.02, 0.02, 0.5])))
            coordinator = self.luck.choice(self.coordinators)
            if faults and self.luck.random() < 0.3:
                await self._strike(self.luck.choice(faults), coordinator)
            else:
                coordinator.ask(is_job=self.luck.random() < 0.7)

    async def _strike(self, fault: str, coordinator: Coordinator) -> None:
        match fault:
            case "crash":
                coordinator.crash()
            case "start":
                coordinator.start()
            case "wipe":
                coordinator.lose_everything()
                coordinator.start()
            case "restart":
                self.ledger.restart()
            case "fill":
                self.store.is_full ^= True
            case "freeze":
                self.store.awake.clear()
            case "thaw":
                self.store.awake.set()
            case "wait":
                await asyncio.sleep(self.luck.choice([7, 21]))

    async def heal(self) -> None:
        self.store.awake.set()
        self.store.is_full = self.ledger.loses_answers = False
        for coordinator in self.coordinators:
            if not coordinator.tasks:
                coordinator.start()
        await asyncio.sleep(8)

    def refusals(self) -> list[str]:
        return [coordinator.marks.refusal for coordinator in self.coordinators]
