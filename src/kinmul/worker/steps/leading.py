"""A leader runs a job's whole analysis: it has each step multiplied, decodes it, checks it, and goes on."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from kinmul.analyses import storage
from kinmul.analyses.steps.interface import (
    NOTHING,
    Analysis,
    Answer,
    Begin,
    Collect,
    Genotypes,
    Order,
    Read,
    Steps,
    from_packed_codes,
)
from kinmul.arithmetic.thin import wire
from kinmul.arithmetic.thin.dense import Vectors
from kinmul.arithmetic.thin.step import Over, Step, Sums, Thin
from kinmul.data.chunks import chunk_rows, digest, row_bytes
from kinmul.errors import Unavailable
from kinmul.planning.steps import bands, group_slots
from kinmul.protocol.steps import Ask, Lead, Led, MakeSketch, Prepare, ShareName
from kinmul.protocol.tasks import Address
from kinmul.protocol.tiles import VerifiedTile
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps.asking import Group, Workers
from kinmul.worker.steps.checking import Checker, Helper, WrongSketch
from kinmul.worker.steps.holding import Holder
from kinmul.worker.steps.links import Links, Reply
from kinmul.worker.steps.shares import ShareMemory, all_of, on_cores
from kinmul.worker.steps.sketching import CHUNKS_AT_ONCE
from kinmul.worker.steps.spreading import FAN_OUT, Tree, pieces_of
from kinmul.worker.tasks.context import Equipment

T = TypeVar("T")

INLINE_BYTES = 64 << 10  # a thin matrix of up to this size goes with the request
MOST_NUMBERS = 1 << 23  # in a thin matrix or in its product. A wider step is multiplied in parts
STUCK_S = 5.0  # after which a leader says what its step waits for


class _Thin(NamedTuple):
    numbers: Thin
    pieces: list[Reply]
    tree: Tree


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
        self._equipment, self._pieces, self._links = equipment, holder.pieces, links
        self._workers, self._helpers_ahead = Workers(own, asked.crew), asked.helpers_ahead
        self._rank, self._memory = asked.rank, memory
        self._efforts = {kind: Effort(asked.rank) for kind in ("multiply", "check", "lead")}
        kinds: tuple[Over, ...] = "markers", "samples"
        self._planes = {
            over: self._analysis.planes(over, has_missing=asked.plan.a.missing > 0) for over in kinds
        }
        self._bands = bands(asked.plan)
        self._groups = [
            Group(self._workers, nth * asked.plan.workers, self._prepares(band), links.call)
            for nth, band in enumerate(self._bands)
        ]
        self._checkers: list[asyncio.Task[Checker]] = []  # of each band, once it has its sketch
        self._begun = self._steps = self._decoded = 0
        self._stepped_at = time.monotonic()

    def hear(self, asked: Lead) -> None:
        """A new owner's crew may differ, but the shares stay where they are."""
        self._workers.addresses |= {each.name: each for each in asked.crew.holders + asked.crew.reserve}
        self._workers.addresses[self._workers.own.name] = self._workers.own
        self._workers.absent = frozenset(asked.absent)

    def report(self) -> Led:
        stuck = time.monotonic() - self._stepped_at > STUCK_S
        return Led(
            steps=self._steps,
            decoded=self._decoded,
            repeated=self._workers.repeated,
            cpu_s={kind: effort.cpu_s for kind, effort in self._efforts.items()},
            accused=tuple(sorted(self._workers.accused - {self._workers.own.name})),
            waiting_for=self._workers.trouble if stuck else "",
            spans=self._workers.spans.take(),
        )

    async def answer(self) -> Answer:
        """Raises `NoAnswer` if the analysis has none."""
        readying = [asyncio.create_task(group.keep_ready()) for group in self._groups]
        self._checkers = [asyncio.create_task(self._checker(nth)) for nth in range(len(self._bands))]
        try:
            while True:
                with contextlib.suppress(WrongSketch):  # at most once for each band
                    return await self._analyse()
        finally:
            for group in self._groups:
                group.drop()
            await _end([*readying, *self._checkers])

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

    def _prepares(self, band: range) -> list[Prepare]:
        """For each slot of its group. A spare's third plane is not worth making unless a step needs it."""
        plan, ends = self._plan, (band.start, band.stop)
        usual = [
            ShareName(plan.a, ends, plan.p, 0, over, each[:2]) for over, each in self._planes.items() if each
        ]
        return [
            Prepare(self._job, self._rank, tuple(replace(each, point=point, part=part) for each in usual))
            for point, part in group_slots(plan)
        ]

    async def _checker(self, nth: int) -> Checker:
        plan, workers, began = self._plan, self._workers, time.monotonic()

        async def ask(name: str, wish: MakeSketch) -> Reply:
            if not workers.is_usable(name):
                raise Unavailable(f"{name} is down")
            return await self._links.call(workers.addresses[name], replace(wish, job=self._job))

        helpers = deque[Helper](
            partial(ask, each.name) for each in workers.crew.holders[nth * plan.workers :][: plan.p]
        )
        helpers.rotate(-self._helpers_ahead)
        tasks = tuple((over, plane) for over, planes in self._planes.items() for plane in planes)
        checker = await self._aside(
            "check",
            partial(
                Checker, self._equipment, self._memory, self._efforts["check"], plan, self._bands[nth], tasks
            ),
        )
        await checker.make_sketch(helpers if self._helpers_ahead else ())
        workers.spans.add(workers.own.name, "sketch", 0, began)
        return checker

    async def _analyse(self) -> Answer:
        cohort, self._begun, self._steps = self._plan.a, 0, 0
        genotypes = Genotypes(cohort.samples, cohort.markers, cohort.missing > 0)
        steps, sums = self._analysis.steps(genotypes, await self._numbers()), None
        begun = deque[asyncio.Task[Sums]]()
        try:
            while True:
                began = time.monotonic()
                order = await self._aside("lead", partial(_advance, steps, sums))
                if sums is not NOTHING:
                    self._workers.spans.add(self._workers.own.name, "lead", self._begun, began)
                sums = NOTHING
                if isinstance(order, Answer):
                    return order
                if isinstance(order, Read):
                    await self._read(order)
                    self._workers.spans.add(self._workers.own.name, "lead", self._begun, began)
                elif isinstance(order, Begin):
                    begun.append(await self._begin(order.step))
                else:
                    sums = await (begun.popleft() if isinstance(order, Collect) else await self._begin(order))
                    self._steps, self._stepped_at, self._workers.trouble = (
                        self._steps + 1,
                        time.monotonic(),
                        "",
                    )
        finally:
            await _end(begun)

    async def _read(self, order: Read) -> None:
        inputs, effort, markers = self._equipment.inputs, self._efforts["lead"], order.markers
        source = await inputs.open(self._plan.a)
        chunks, rows = np.divmod(order.samples, chunk_rows(self._plan.markers))
        packed, wanted = np.empty((len(rows), row_bytes(len(markers))), np.uint8), np.unique(chunks).tolist()
        for top in range(0, len(wanted), CHUNKS_AT_ONCE):
            await inputs.prefetch(source, some := wanted[top : top + CHUNKS_AT_ONCE], effort)
            for index, chunk in (await inputs.load(source, some, effort)).items():
                own = chunks == index
                packed[own] = chunk[rows[own], markers.start // 4 : row_bytes(markers.stop)]
        with self._equipment.demand.working(self._rank):
            await on_cores(self._equipment, [partial(work, packed) for work in order.works], effort)

    async def _numbers(self) -> Vectors | None:
        if not self._analysis.takes_numbers:
            return None
        inputs, effort = self._equipment.inputs, self._efforts["lead"]
        source = await inputs.open(self._plan.b)
        loaded = await inputs.load(source, range(len(source.digests)), effort)
        packed = np.concatenate(list(loaded.values()))
        return await self._aside("lead", partial(from_packed_codes, packed, self._plan.markers))

    async def _begin(self, step: Step) -> asyncio.Task[Sums]:
        """Its first thin matrix is packed before the analysis goes on, and would take the core."""
        number, self._begun = self._begun, self._begun + 1
        most = max(1, MOST_NUMBERS // max(self._plan.a.samples, len(step.planes) * self._plan.markers))
        columns = range(0, step.thin.shape[1], most := most // 4 * 4 or most)
        first, *others = (Step(step.over, step.planes, step.thin[:, top : top + most]) for top in columns)

        async def multiply(thins: list[_Thin]) -> Sums:
            parts = [await self._multiply(first, number, thins)]
            for each in others:
                parts += [
                    await self._multiply(each, number, await self._aside("lead", partial(self._cut, each)))
                ]
            return await self._aside("lead", partial(np.concatenate, parts, 1)) if others else parts[0]

        return asyncio.create_task(multiply(await self._aside("lead", partial(self._cut, first))))

    def _cut(self, step: Step) -> list[_Thin]:
        """For each band. Those of a step over samples have a matrix each, and share the leader's link."""
        own, count = self._workers.own, len(self._bands)
        if step.over == "markers":
            return [_Thin(step.thin, pieces_of(wire.pack(step.thin)), Tree(own))] * count
        parts = (step.thin[:, :, band.start : band.stop] for band in self._bands)
        return [_Thin(each, pieces_of(wire.pack(each)), Tree(own, -(-FAN_OUT // count))) for each in parts]

    async def _multiply(self, step: Step, number: int, thins: list[_Thin]) -> Sums:
        found = await all_of(self._multiply_band(step, number, nth, thin) for nth, thin in enumerate(thins))
        parts, began = zip(*found, strict=True)
        join = partial(np.concatenate, parts, 2) if step.over == "markers" else partial(_total, parts)
        sums: Sums = await self._aside("lead", join) if len(parts) > 1 else parts[0]
        self._workers.spans.add(self._workers.own.name, "check", number, max(began))
        return sums

    async def _multiply_band(self, step: Step, number: int, nth: int, thin: _Thin) -> tuple[Sums, float]:
        """Also says when its check began."""
        plan, band, workers = self._plan, self._bands[nth], self._workers
        share = ShareName(plan.a, (band.start, band.stop), plan.p, 0, step.over, step.planes)
        inline = bytes(thin.pieces[0].body) if len(thin.pieces[0].body) <= INLINE_BYTES else None
        names = tuple(each.checksum for each in thin.pieces)
        ask = Ask(
            self._job, self._rank, workers.own, number, share, thin.numbers.shape[1], names, thin=inline
        )
        with self._pieces.offering(thin.pieces):
            first = await self._groups[nth].first_replies(ask, thin.tree)
        checker, began = await asyncio.shield(self._checkers[nth]), time.monotonic()
        self._decoded += any(name.point >= plan.p for name in first)
        self._efforts["multiply"].cpu_s += sum(reply.cpu_s for _, reply in first.values())
        sums, wrong = await checker.product(thin.numbers, {name: reply for name, (_, reply) in first.items()})
        workers.accused.update(first[name][0] for name in wrong)
        return sums, began

    async def _aside(self, kind: str, work: Callable[[], T]) -> T:
        effort = Effort(self._rank)
        try:
            return await self._equipment.tile_threads.run(effort, work)
        except MemoryError:
            raise Unavailable(f"{self._workers.own.name} is short of memory") from None
        finally:
            self._efforts[kind].cpu_s += effort.cpu_s


def _advance(steps: Steps[Answer], sums: Sums | None) -> Order | Answer:
    try:
        return next(steps) if sums is None else steps.send(sums)
    except StopIteration as end:
        assert isinstance(end.value, Answer)
        return end.value


async def _end(tasks: Sequence[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def _total(sums: Sequence[Sums]) -> Sums:
    for each in sums[1:]:
        np.add(sums[0], each, sums[0])
    return sums[0]
