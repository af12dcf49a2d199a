"""Which workers remember the changes that the store has not marked, and when their word is enough.

The ledger names N workers as its witnesses. A change without a mark is confirmed once W of them have synced
its number, and a ledger that has crashed is used once R of them have been heard. Those two sets share at
least W + R - N witnesses. One of these may be on an old disk too, so W + R must be at least N + 2.

R is a bare majority, since a wait after a crash stops the whole service. So W is one more than half, rounded
up. Too few for W only leave a change to wait for its mark. See docs/old-disks.md.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from typing import Protocol
from urllib.parse import urlsplit

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.integrity.worker_witness import Caller
from kinmul.ledger.marks import Marks, now
from kinmul.ledger.witnessing import Position
from kinmul.planning.topology import spread
from kinmul.protocol.members import Member

WITNESSES = 6  # at most
CALLS_A_ROUND = 32  # to workers that have joined, so that a large pool does not hold a coordinator up
ABSENT_S = 10.0  # after which one is dismissed even if no other worker can take its place


class Workers(Protocol):
    """What a coordinator knows of the pool without the ledger."""

    def running_workers(self) -> Mapping[str, Member]: ...
    def answering_workers(self) -> Mapping[str, Member]: ...


def is_witnessed(at: Position, told: Mapping[str, str]) -> bool:
    """Whether enough witnesses know of a change. `told` names the disk of each one that does.

    Until a mark follows a new choice of witnesses, the store would accept an old ledger that names the former
    ones. So both groups must know.
    """
    groups = [at.witnesses, at.former_witnesses] if at.witnesses_are_new else [at.witnesses]
    return all(group and 2 * _left_after_one_old_disk(group, told) >= len(group) for group in groups)


def _left_after_one_old_disk(group: Collection[str], told: Mapping[str, str]) -> int:
    """How many of the group still know of the change if the disk with the most of them goes back."""
    on_disk = Counter(told[name] for name in group if name in told)
    return on_disk.total() - max(on_disk.values(), default=0)


def is_consulted(at: Position, remembered: Mapping[str, int]) -> bool:
    """Whether enough witnesses have been heard after a crash: all of them, or a majority with a number.

    A witness that remembers no number may be on an empty disk, so it does not count towards the majority.
    """
    numbers = [remembered[name] for name in at.witnesses if name in remembered]
    return len(numbers) == len(at.witnesses) or 2 * sum(map(bool, numbers)) > len(at.witnesses)


def choose(preferred: Iterable[Member]) -> list[str]:
    """Returns the workers that are to be the witnesses, on as many machines and racks as possible."""
    return sorted(worker.name for worker in spread(preferred)[:WITNESSES])


class PoolWitness:
    def __init__(self, config: Config, host: str, ledger: Marks, caller: Caller, workers: Workers) -> None:
        """`host` is the coordinator's. An operator's own database may be there too."""
        self._ledger, self._caller, self._workers = ledger, caller, workers
        self._ledgers_machine = _machine(next((node.host for node in config.nodes_of("ledger")), host))
        # If the store is there too, no disk at all would outlive a snapshot of that machine.
        stores = {_machine(urlsplit(url).hostname or "") for url in config.store_urls}
        self._is_one_machine = stores <= {self._ledgers_machine}
        self._absent_since: dict[str, float] = {}
        self._told: set[tuple[str, str]] = set()  # a run of the ledger, and a worker's process
        self._attempts = Counter[str]()  # to tell each of the other workers
        self.calls: dict[asyncio.Task[bool | None], str] = {}  # under way, with the worker's name

    async def review(self, at: Position) -> bool:
        """Replaces those that do not answer. True if a mark is needed before the present ones count."""
        answering = self._workers.answering_workers()
        absent = (name for name in at.witnesses if name not in answering)
        self._absent_since = {name: self._absent_since.get(name, now()) for name in absent}
        awaited = [name for name, since in self._absent_since.items() if now() - since < ABSENT_S]
        able = sorted(answering.values(), key=lambda each: (each.name not in at.witnesses, each.name))
        able += await self._find(awaited)
        apart = [each for each in able if _machine(each.host) != self._ledgers_machine]
        chosen = choose(able if self._is_one_machine and not apart else apart)
        if chosen != at.witnesses:
            await self._ledger.appoint(at, chosen)
        return chosen != at.witnesses or at.witnesses_are_new

    async def tell(self, at: Position, *, insist: bool) -> bool:
        """True once enough of them remember the ledger's last number. The other calls go on by themselves.

        With `insist`, those that have not answered lately are called too, if the others are too few.
        """
        names, answering = {*at.witnesses, *at.former_witnesses}, self._workers.answering_workers()
        workers = [answering[name] for name in names & answering.keys()]
        if insist and not is_witnessed(at, self._disks(workers)):
            workers += await self._find(names - answering.keys() - {*self.calls.values()})
        calls = {self._call(each, at): each for each in workers}
        if not is_witnessed(at, self._disks(workers)):
            return False
        waiting, told = {*calls}, dict[str, str]()
        while waiting and not is_witnessed(at, told):
            done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
            if any(call.result() is False for call in done):
                return False
            told |= self._disks(calls[call] for call in done if call.result())
        return is_witnessed(at, told)

    def tell_newcomers(self, at: Position) -> None:
        """Tells each worker once how far a ledger in use has come, without waiting for any.

        So one on an empty disk gets its vote back, and one that was away can still show the ledger to be old.
        """
        answering, called = self._workers.answering_workers(), {*self.calls.values()}
        self._told &= {(at.run, each.actor) for each in answering.values()}
        new = [name for name, each in answering.items() if (at.run, each.actor) not in self._told]
        self._attempts = Counter({name: self._attempts[name] for name in new})
        due = sorted({*new} - called, key=lambda name: (name not in at.witnesses, self._attempts[name]))
        for name in due[:CALLS_A_ROUND]:
            self._attempts[name] += 1
            self._call(answering[name], at)

    async def consult(self, at: Position) -> None:
        """Holds a ledger that has crashed against what they remember."""
        workers = await self._find(at.witnesses)
        numbers = await asyncio.gather(*(self._caller.exchange(each, at.ledger, 0) for each in workers))
        answers = zip(workers, numbers, strict=True)
        await hold_against(self._ledger, at, {each.name: had for each, had in answers if had is not None})

    def _disks(self, workers: Iterable[Member]) -> dict[str, str]:
        """Names each worker's disk. The workers of a machine go back together, so they count as one disk.

        On the ledger's own machine each worker's folder counts, since such a cluster has no other disk.
        """
        return {
            each.name: each.name if _machine(each.host) == self._ledgers_machine else each.machine
            for each in workers
        }

    async def _find(self, names: Collection[str]) -> list[Member]:
        known = {each.name: each for each in await self._ledger.workers(names)} if names else {}
        known |= self._workers.running_workers()
        return [known[name] for name in names if name in known]

    def _call(self, worker: Member, at: Position) -> asyncio.Task[bool | None]:
        self.calls[call := asyncio.create_task(self._tell(worker, at))] = worker.name
        call.add_done_callback(self.calls.pop)
        return call

    async def _tell(self, worker: Member, at: Position) -> bool | None:
        """False if the worker shows the ledger to be old, and None if it does not answer.

        At first it is only asked, or an old ledger's number could replace the evidence against that ledger.
        """
        with contextlib.suppress(Unavailable):
            for number in [at.issued] if (at.run, worker.actor) in self._told else [0, at.issued]:
                if (had := await self._caller.exchange(worker, at.ledger, number)) is None:
                    return None
                is_suspect = at.has_leapt_over(had) or (not number and had > at.issued)
                if is_suspect and await self._ledger.heed(at.ledger, [had]):
                    return False
            self._told.add((at.run, worker.actor))
            return True
        return None


async def hold_against(ledger: Marks, at: Position, remembered: Mapping[str, int]) -> None:
    """Records a loss that any of these workers knows of. If they are enough, nobody waits for the others."""
    await ledger.heed(at.ledger, remembered.values())
    if is_consulted(at, remembered):
        await ledger.consulted(at, were_heard=True)


def _machine(host: str) -> str:
    return "localhost" if host.startswith("127.") or host == "::1" else host
