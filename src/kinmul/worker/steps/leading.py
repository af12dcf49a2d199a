"""A leader runs a job's whole analysis: it has each step multiplied, decodes it, checks it, and goes on."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

import numpy as np

from kinmul.analyses import storage
from kinmul.analyses.steps.interface import Analysis, Answer, Genotypes, Steps, from_packed_codes
from kinmul.arithmetic.thin.dense import Vectors
from kinmul.arithmetic.thin.step import Over, Step, Sums, Thin
from kinmul.check.thin import Sketch
from kinmul.data.chunks import digest
from kinmul.errors import Unavailable
from kinmul.planning.steps import bands
from kinmul.protocol.steps import Ask, Lead, Led, ShareName
from kinmul.protocol.tasks import Address
from kinmul.protocol.tiles import VerifiedTile
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps import sketching
from kinmul.worker.steps.asking import Group, Workers
from kinmul.worker.steps.checking import Checker
from kinmul.worker.steps.holding import Holder
from kinmul.worker.steps.links import Links, Reply, checksum
from kinmul.worker.steps.shares import ShareMemory
from kinmul.worker.tasks.context import Equipment

T = TypeVar("T")

INLINE_BYTES = 64 << 10  # a thin matrix of up to this size goes with the request
STUCK_S = 5.0  # after which a leader says what its step waits for


class Leader:
    def __init__(
        self,
        asked: Lead,
        own: Address,
        equipment: Equipment,
        holder: Holder,
        memory: ShareMemory,
        links: Links,
    ) -> None:
        assert isinstance(asked.plan.reducer, Analysis)
        self._job, self._plan, self._analysis = asked.job, asked.plan, asked.plan.reducer
        self._equipment, self._holder, self._links = equipment, holder, links
        self._workers, size = Workers(own, asked.crew), asked.plan.workers
        self._bands = bands(asked.plan)
        self._groups = [
            Group(self._workers, range(first, first + size), asked.plan.p, self._send)
            for first in range(0, asked.plan.slots, size)
        ]
        self._efforts = {kind: Effort(asked.rank) for kind in ("multiply", "check", "lead")}
        self._checker = Checker(equipment, memory, self._efforts["check"])
        self._steps = self._decoded = 0
        self._stepped_at = time.monotonic()

    def hear(self, asked: Lead) -> None:
        """A new owner's crew may differ, but the shares stay where they are."""
        latest, crew = (
            {each.name: each for each in asked.crew.holders + asked.crew.reserve},
            self._workers.crew,
        )
        moved = (tuple(latest.get(each.name, each) for each in part) for part in (crew.holders, crew.reserve))
        self._workers.crew, self._workers.absent = type(crew)(*moved), frozenset(asked.absent)

    @property
    def progress(self) -> Led:
        stuck = time.monotonic() - self._stepped_at > STUCK_S
        return Led(
            steps=self._steps,
            decoded=self._decoded,
            repeated=self._workers.repeated,
            cpu_s={kind: effort.cpu_s for kind, effort in self._efforts.items()},
            accused=tuple(sorted(self._workers.accused - {self._workers.own.name})),
            waiting_for=self._workers.trouble if stuck else "",
        )

    async def answer(self) -> Answer:
        """Raises `NoAnswer` if the analysis has none."""
        cohort = self._plan.a
        genotypes = Genotypes(cohort.samples, cohort.markers, cohort.missing > 0)
        kinds: tuple[Over, ...] = "markers", "samples"
        planes = [self._analysis.planes(over, has_missing=genotypes.has_missing) for over in kinds]
        sketch = partial(sketching.sketch_of, self._equipment, cohort, planes=planes)
        sketches = [asyncio.create_task(sketch(band, effort=self._efforts["check"])) for band in self._bands]
        try:
            steps, sums = self._analysis.steps(genotypes, await self._numbers()), None
            while isinstance(step := await self._aside("lead", partial(_advance, steps, sums)), Step):
                sums = await self._multiply(step, sketches)
                self._steps, self._stepped_at, self._workers.trouble = self._steps + 1, time.monotonic(), ""
            return step
        finally:
            self._holder.publish({})
            for group in self._groups:
                group.drop()
            for task in sketches:
                task.cancel()
            await asyncio.gather(*sketches, return_exceptions=True)

    async def store(self, answer: Answer, epoch: int, tiles: Sequence[int]) -> tuple[VerifiedTile, ...]:
        """Syncs each of these tiles as a segment of its own."""

        def made(tile: int) -> tuple[bytes, VerifiedTile]:
            entries = self._equipment.drill.reduced(answer.tile(tile, self._plan.tile_shape[0]))
            data = storage.compress(entries)
            return data, VerifiedTile(tile, digest(data), len(data), digest(entries.tobytes()), ())

        segments = []
        for tile in tiles:
            data, segment = await self._aside("lead", partial(made, tile))
            await self._equipment.tiles.put(self._job, segment.digest, data, (epoch, tile))
            segments.append(segment)
        return tuple(segments)

    async def _numbers(self) -> Vectors | None:
        if not self._analysis.takes_numbers:
            return None
        inputs, effort = self._equipment.inputs, self._efforts["lead"]
        source = await inputs.open(self._plan.b)
        loaded = await inputs.load(source, range(len(source.digests)), effort)
        packed = np.concatenate(list(loaded.values()))
        return await self._aside("lead", partial(from_packed_codes, packed, self._plan.markers))

    async def _multiply(self, step: Step, sketches: Sequence[Awaitable[Sketch]]) -> Sums:
        over_markers, plan = step.over == "markers", self._plan

        def cut() -> list[tuple[Thin, str]]:
            parts = [step.thin] if over_markers else [step.thin[:, :, b.start : b.stop] for b in self._bands]
            thins = (np.ascontiguousarray(part, "<i4") for part in parts)
            return [(thin, checksum(thin.data)) for thin in thins] * (plan.groups if over_markers else 1)

        thins = await self._aside("lead", cut)
        self._holder.publish({name: thin.data.cast("B") for thin, name in thins})
        raw = [slot for group in self._groups for slot in group.slots[: plan.p]]
        shared = self._workers.relays(raw) if over_markers else None
        tasks = [
            asyncio.create_task(self._multiply_band(step, group, band, *thin, sketch, shared))
            for group, band, thin, sketch in zip(self._groups, self._bands, thins, sketches, strict=True)
        ]
        try:
            sums = await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        if len(sums) == 1:
            return sums[0]
        return await self._aside(
            "lead", lambda: np.concatenate(sums, axis=2) if over_markers else _total(sums)
        )

    async def _multiply_band(
        self,
        step: Step,
        group: Group,
        band: range,
        thin: Thin,
        name: str,
        sketching: Awaitable[Sketch],
        relays: dict[str, Address] | None,
    ) -> Sums:
        plan, rank = self._plan, self._efforts["lead"].rank
        share = ShareName(plan.a, (band.start, band.stop), plan.p, 0, step.over, step.planes)
        inline = thin.tobytes() if thin.nbytes <= INLINE_BYTES else None
        ask = Ask(self._job, rank, self._workers.own, self._steps, share, thin.shape[1], name, thin=inline)
        tree = self._workers.relays(group.slots[: plan.p]) if relays is None else relays
        asking = asyncio.ensure_future(group.first_replies(ask, tree))
        try:
            sketch, first = await asyncio.gather(asyncio.shield(sketching), asking)
        finally:
            asking.cancel()
        self._decoded += max(first) >= plan.p
        self._efforts["multiply"].cpu_s += sum(reply.cpu_s for _, reply in first.values())
        replies = {point: reply.sums for point, (_, reply) in first.items()}
        sums, wrong = await self._checker.product(share, thin, sketch, replies)
        self._workers.accused.update(first[point][0] for point in wrong)
        return sums

    async def _send(self, holder: Address, ask: Ask) -> Reply:
        if holder.name == self._workers.own.name:
            return await self._holder.multiply(ask)
        return await self._links.multiply(holder, ask)

    async def _aside(self, kind: str, work: Callable[[], T]) -> T:
        effort = Effort(self._efforts[kind].rank)
        try:
            return await self._equipment.tile_threads.run(effort, work)
        except MemoryError:
            raise Unavailable(f"{self._workers.own.name} is short of memory") from None
        finally:
            self._efforts[kind].cpu_s += effort.cpu_s


def _advance(steps: Steps[Answer], sums: Sums | None) -> Step | Answer:
    try:
        return next(steps) if sums is None else steps.send(sums)
    except StopIteration as end:
        assert isinstance(end.value, Answer)
        return end.value


def _total(sums: Sequence[Sums]) -> Sums:
    for each in sums[1:]:
        np.add(sums[0], each, sums[0])
    return sums[0]
