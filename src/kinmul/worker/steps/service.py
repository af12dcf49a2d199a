"""The jobs of several steps that this worker leads or holds shares of."""

import asyncio
import logging
import time
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from kinmul.analyses.steps.interface import Answer, NoAnswer
from kinmul.config import Config
from kinmul.errors import KinmulError, Unavailable
from kinmul.net import http, tls
from kinmul.planning.steps import LEADING_SHARE, SHARES_SHARE, leader_bytes
from kinmul.protocol import strictly
from kinmul.protocol.members import Member
from kinmul.protocol.steps import ORPHAN_S, Crew, Dismiss, Lead, Led, Wish
from kinmul.protocol.tasks import Address
from kinmul.protocol.tiles import VerifiedTile
from kinmul.worker.inputs.paged import PagedMemory
from kinmul.worker.resources.room import Room
from kinmul.worker.steps.holding import KEPT_BYTES, Holder
from kinmul.worker.steps.leading import Leader
from kinmul.worker.steps.links import Links, Reply
from kinmul.worker.tasks.context import Equipment

log = logging.getLogger(__name__)

METHODS = ("lead", "dismiss")


@dataclass
class _Leading:
    leader: Leader
    crew: Crew
    answer: asyncio.Task[Answer]
    asked_at: float = 0
    # Each owner has the tiles synced anew, since those of an earlier one may have been released.
    stored: dict[object, asyncio.Task[tuple[VerifiedTile, ...]]] = field(default_factory=dict)


class StepJobs:
    def __init__(self, config: Config, equipment: Equipment, own: Callable[[], Member]) -> None:
        self._equipment, self._own = equipment, own
        self._links = Links(equipment.name, config.secrets.pool_key, tls.pool_context(config), self._grant)
        self._memory = PagedMemory(int(SHARES_SHARE * equipment.budget.total), equipment.cache)
        self._room = Room(int(LEADING_SHARE * equipment.budget.total))
        self._holders: dict[str, Holder] = {}
        self._leading: dict[str, _Leading] = {}

    @property
    def has_jobs(self) -> bool:
        return bool(self._holders)

    def routes(self) -> dict[tuple[str, str], http.Handler]:
        return self._links.routes()

    async def handle(self, method: str, payload: bytes) -> bytes:
        if method == "lead":
            return msgspec.msgpack.encode(await self._lead(strictly.read_lead(payload)))
        self._drop(msgspec.msgpack.decode(payload, type=Dismiss).job)
        return b""

    def expire(self) -> None:
        """Drops the jobs that nobody has asked about for long."""
        for job, holder in list(self._holders.items()):
            leading = self._leading.get(job)
            used_at = leading.asked_at if leading else time.monotonic() if holder.users else holder.used_at
            if time.monotonic() - used_at > ORPHAN_S:
                self._drop(job)
        if not self._holders:
            self._links.hang_up()

    async def _grant(self, wish: Wish) -> Reply:
        return await self._holder(wish.job).grant(wish)

    def _holder(self, job: str) -> Holder:
        if job not in self._holders:
            self._holders[job] = Holder(self._equipment, self._memory, self._links, self._holders.values())
            self._divide_replies()
        return self._holders[job]

    def _divide_replies(self) -> None:
        for holder in self._holders.values():
            holder.limit_replies(max(KEPT_BYTES, self._equipment.budget.replies) // len(self._holders))

    def _drop(self, job: str) -> None:
        self._stop_leading(job)
        if holder := self._holders.pop(job, None):
            holder.drop()
            self._divide_replies()

    def _stop_leading(self, job: str) -> None:
        if leading := self._leading.pop(job, None):
            for task in (leading.answer, *leading.stored.values()):
                task.cancel()
                _ = not task.done() or task.cancelled() or task.exception()

    async def _lead(self, asked: Lead) -> Led:
        leading = self._leading.get(asked.job)
        if leading and not leading.answer.done() and asked.crew.replaces(leading.crew):
            self._drop(asked.job)
        if (leading := self._leading.get(asked.job)) is None:
            holder, own = self._holder(asked.job), self._own()
            address = Address(own.name, own.host, own.port)
            leader = Leader(asked, address, self._equipment, holder, self._links)
            leading = _Leading(leader, asked.crew, asyncio.create_task(self._answer(leader, asked)))
            self._leading[asked.job] = leading
        leading.asked_at = time.monotonic()
        leading.leader.hear(asked)
        if (wanted := (asked.epoch, asked.tiles)) not in leading.stored:
            leading.stored[wanted] = asyncio.create_task(_store(leading, asked))
        await asyncio.wait([stored := leading.stored[wanted]], timeout=asked.hold_s)
        progress = leading.leader.report()
        if not stored.done() or stored.cancelled():
            return progress
        if (error := stored.exception()) is None:
            return replace(progress, segments=stored.result())
        if isinstance(error, NoAnswer):
            return replace(progress, no_answer=str(error))
        if not isinstance(error, KinmulError):
            log.error("leading failed", exc_info=error, extra={"job": asked.job})
        self._stop_leading(asked.job)
        trouble = str(error) if isinstance(error, KinmulError) else f"{self._equipment.name}: {error!r}"
        return replace(progress, trouble=trouble, is_error=not isinstance(error, Unavailable))

    async def _answer(self, leader: Leader, asked: Lead) -> Answer:
        with self._room.claim(asked.rank) as claim:
            await claim.take(leader_bytes(asked.plan))
            return await leader.answer()


async def _store(leading: _Leading, asked: Lead) -> tuple[VerifiedTile, ...]:
    return await leading.leader.store(await asyncio.shield(leading.answer), asked.epoch, asked.tiles)
