"""Which workers remember the changes that the store has not marked, and when their word is enough.

The ledger names them. Half of them must have a change's number before it is confirmed, and after a crash more
than half must be heard before the ledger is used. So one who is heard knows of every such change.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from typing import Protocol
from urllib.parse import urlsplit

from kinmul.config import Config
from kinmul.integrity.bystanders import Caller
from kinmul.ledger.marks import Marks, now
from kinmul.ledger.witnessing import Position
from kinmul.protocol.members import Member

BYSTANDERS = 5  # at most, so that two may be away
ABSENT_S = 10.0  # after which one is dismissed even if no other worker can take its place
_FROM_PROTOCOL = 19


class Workers(Protocol):
    """What a coordinator knows of the pool without the ledger."""

    def running_workers(self) -> Mapping[str, Member]: ...
    def answering_workers(self) -> Mapping[str, Member]: ...


def is_witnessed(at: Position, told: Collection[str]) -> bool:
    """Whether enough workers know of a change, for every disk that would still agree with the store."""
    groups = [at.bystanders, at.former_bystanders] if at.bystanders_are_new else [at.bystanders]
    return all(group and 2 * len({*group} & {*told}) >= len(group) for group in groups)


def is_consulted(at: Position, heard: Collection[str]) -> bool:
    return 2 * len({*at.bystanders} & {*heard}) > len(at.bystanders)


async def hold_against(ledger: Marks, at: Position, remembered: Mapping[str, int]) -> None:
    """Records a loss that any of these workers knows of. If they are enough, nobody waits for the others."""
    await ledger.heed(at.ledger, remembered.values())
    if is_consulted(at, remembered):
        await ledger.consulted(at, were_heard=True)


class PoolWitness:
    def __init__(self, config: Config, host: str, ledger: Marks, caller: Caller, workers: Workers) -> None:
        """`host` is the coordinator's. An operator's own database may be there too."""
        self._ledger, self._caller, self._workers = ledger, caller, workers
        self._ledgers_machine = _machine(next((node.host for node in config.nodes_of("ledger")), host))
        # If the store is there too, no disk at all would outlive a snapshot of that machine.
        stores = {_machine(urlsplit(url).hostname or "") for url in config.store_urls}
        self._is_one_machine = stores <= {self._ledgers_machine}
        self._absent_since: dict[str, float] = {}
        self._calls: dict[asyncio.Task[int | None], str] = {}  # with the worker's name

    async def review(self, at: Position) -> bool:
        """Replaces those that do not answer. True if a mark is needed before the present ones count."""
        answering = self._workers.answering_workers()
        absent = (name for name in at.bystanders if name not in answering)
        self._absent_since = {name: self._absent_since.get(name, now()) for name in absent}
        awaited = [name for name, since in self._absent_since.items() if now() - since < ABSENT_S]
        chosen = sorted([*self._best(answering.values(), at.bystanders), *awaited][:BYSTANDERS])
        if chosen != at.bystanders:
            await self._ledger.appoint(at, chosen)
        return chosen != at.bystanders or at.bystanders_are_new

    async def tell(self, at: Position, *, insist: bool) -> bool:
        """True once enough of them remember the ledger's last number, and none misses one before it.

        With `insist`, those that have not answered lately are called too, if the others are too few.
        """
        names, answering = {*at.bystanders, *at.former_bystanders}, self._workers.answering_workers()
        if is_witnessed(at, answering):
            workers = [answering[name] for name in names & answering.keys()]
        else:
            workers = await self._find(names) if insist else []
        had = await self._exchange(workers, at, at.issued, is_witnessed)
        if lost := [*filter(at.has_leapt_over, had.values())]:
            await self._ledger.heed(at.ledger, lost)
        return not lost and is_witnessed(at, had)

    async def consult(self, at: Position) -> None:
        """Holds a ledger that has crashed against what they remember."""
        had = await self._exchange(await self._find(at.bystanders), at, 0, is_consulted)
        await hold_against(self._ledger, at, had)

    def _best(self, answering: Collection[Member], present: Collection[str]) -> list[str]:
        """Off the ledger's machine, on as many others as can be. Among equals, the present ones stay."""
        able = [each for each in answering if each.protocol >= _FROM_PROTOCOL]
        apart = [each for each in able if _machine(each.host) != self._ledgers_machine]
        candidates = able if self._is_one_machine and not apart else apart
        on_machine, ranks = Counter[str](), {}
        for each in sorted(candidates, key=lambda each: (each.name not in present, each.name)):
            on_machine[each.machine] += 1
            ranks[each.name] = on_machine[each.machine]
        return sorted(ranks, key=ranks.__getitem__)

    async def _find(self, names: Collection[str]) -> list[Member]:
        """Their addresses. A silent one is left out while a call to it is under way, so that none pile up."""
        known = {each.name: each for each in await self._ledger.workers(names)}
        known |= self._workers.running_workers()
        called = {name for call, name in self._calls.items() if not call.done()}
        spared = called - self._workers.answering_workers().keys()
        return [known[name] for name in names if name in known and name not in spared]

    async def _exchange(
        self,
        workers: list[Member],
        at: Position,
        number: int,
        is_enough: Callable[[Position, Collection[str]], bool],
    ) -> dict[str, int]:
        """The number that each had before. Once that is enough, the other calls go on by themselves."""
        calls = {
            asyncio.create_task(self._caller.exchange(each, at.ledger, number)): each.name for each in workers
        }
        self._calls = {call: name for call, name in self._calls.items() if not call.done()} | calls
        waiting, had = {*calls}, dict[str, int]()
        while waiting and not is_enough(at, had):
            done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
            had |= {calls[call]: answer for call in done if (answer := call.result()) is not None}
        return had


def _machine(host: str) -> str:
    return "localhost" if host.startswith("127.") or host == "::1" else host
