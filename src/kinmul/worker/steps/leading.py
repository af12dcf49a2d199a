"""A leader runs a job's whole analysis: it has each step multiplied, decodes it, checks it, and goes on."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple, TypeVar

import numpy as np

from kinmul.analyses import storage
from kinmul.analyses.steps.interface import (
    NOTHING,
    Analysis,
    Answer,
    Begin,
    Collect,
    Genotypes,
    MatrixStep,
    Order,
    Read,
    Steps,
    from_packed_codes,
)
from kinmul.arithmetic.thin import wire
from kinmul.arithmetic.thin.dense import Vectors
from kinmul.arithmetic.thin.step import Over, Step, Sums, Thin
from kinmul.check.thin import fresh_seed
from kinmul.data.chunks import digest
from kinmul.errors import Unavailable
from kinmul.loops import all_of
from kinmul.planning.steps import bands
from kinmul.protocol.steps import Ask, Lead, Led, MakeSketch
from kinmul.protocol.tasks import Address
from kinmul.protocol.tiles import VerifiedTile
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps import reading
from kinmul.worker.steps.asking import Workers
from kinmul.worker.steps.band import Band
from kinmul.worker.steps.checking import Checker, WrongSketch
from kinmul.worker.steps.holding import Holder
from kinmul.worker.steps.links import Links, Reply
from kinmul.worker.steps.matrix.asking import Keepers
from kinmul.worker.steps.shares import on_cores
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
    def __init__(self, asked: Lead, own: Address, equipment: Equipment, holder: Holder, links: Links) -> None:
        assert isinstance(asked.plan.reducer, Analysis)
        self._job, self._plan, self._analysis = asked.job, asked.plan, asked.plan.reducer
        self._equipment, self._pieces, self._workers = equipment, holder.pieces, Workers(own, asked.crew)
        self._rank, self._make_share = asked.rank, partial(holder.make_afresh, asked.job)
        self._efforts = {kind: Effort(asked.rank) for kind in ("multiply", "check", "lead")}
        kinds: tuple[Over, ...] = "markers", "samples"
        self._planes = {
            over: self._analysis.planes(over, has_missing=asked.plan.a.missing > 0) for over in kinds
        }
        numbers = range(len(bands(asked.plan)))
        self._bands = [Band(asked, nth, self._planes, self._workers, links.call) for nth in numbers]
        self._call_keepers = partial(
            Keepers, asked, workers=self._workers, send=links.call, effort=self._efforts["multiply"]
        )
        self._keepers: Keepers | None = None  # from the first `MatrixStep` on
        self._keeping: list[asyncio.Task[None]] = []
        self._begun = self._steps = 0
        self._stepped_at = time.monotonic()

    def hear(self, asked: Lead) -> None:
        """A new owner's crew may differ, but the shares stay where they are."""
        self._workers.addresses |= {each.name: each for each in asked.crew.everybody}
        self._workers.addresses[self._workers.own.name] = self._workers.own
        self._workers.absent = frozenset(asked.absent)
        self._workers.accused.difference_update(asked.settled)  # they are absent until they are released

    def report(self) -> Led:
        stuck = time.monotonic() - self._stepped_at > STUCK_S
        return Led(
            steps=self._steps,
            decoded=self._workers.decoded,
            repeated=self._workers.repeated,
            cpu_s={kind: effort.cpu_s for kind, effort in self._efforts.items()},
            accused=tuple(sorted(self._workers.accused - {self._workers.own.name})),
            waiting_for=self._workers.trouble if stuck else "",
            spans=self._workers.spans.take(),
        )

    async def answer(self) -> Answer:
        """Raises `NoAnswer` if the analysis has none."""
        tasks = [task for band in self._bands for task in band.start(self._checker(band.rows))]
        try:
            while True:
                with contextlib.suppress(WrongSketch):  # at most once for each band
                    return await self._analyse()
        finally:
            for band in self._bands:
                for group in band.groups:
                    group.drop()
            await _end(tasks)

    async def store(self, answer: Answer, epoch: int, tiles: Sequence[int]) -> tuple[VerifiedTile, ...]:
        """Syncs each of these tiles as a segment of its own."""

        def made(tile: int) -> tuple[bytes, VerifiedTile]:
            entries = self._equipment.drill.reduced(answer.tile(tile, self._plan.tile_shape[0]))
            data = storage.compress(entries)
            return data, VerifiedTile(tile, digest(data), len(data), digest(entries.tobytes()), ())

        segments = []
        for tile in tiles:
            data, segment = await self._aside("lead", partial(made, tile))
            await self._equipment.tiles.put(self._job, segment.digest, data, (epoch, tile), together=True)
            segments.append(segment)
        return tuple(segments)

    def _checker(self, band: range) -> Checker:
        tasks = tuple((over, plane) for over, planes in self._planes.items() for plane in planes)
        rows = band.start, band.stop
        whole = MakeSketch(self._job, self._rank, self._plan.a, band.start, rows, tasks, fresh_seed())
        return Checker(self._equipment, self._make_share, self._efforts["check"], whole)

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
                    self._steps, self._stepped_at = self._steps + 1, time.monotonic()
                    self._workers.trouble = ""
        finally:
            self._keepers = None
            await _end([*begun, *self._keeping])

    async def _read(self, order: Read) -> None:
        effort = self._efforts["lead"]
        packed = await reading.chosen(self._equipment, self._plan.a, order.samples, order.markers, effort)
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

    async def _begin(self, step: Step | MatrixStep) -> asyncio.Task[Sums]:
        """Its first thin matrix is packed before the analysis goes on, and would take the core."""
        number, self._begun = self._begun, self._begun + 1
        if isinstance(step, MatrixStep):
            return asyncio.create_task(self._multiply_matrix(step, number))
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

    async def _multiply_matrix(self, step: MatrixStep, number: int) -> Sums:
        if self._keepers is None:
            self._keepers = self._call_keepers(step)
            self._keeping = [asyncio.create_task(self._keepers.keep_ready())]
        sums = await self._keepers.multiply(step, number)
        self._workers.spans.add(self._workers.own.name, "check", number, time.monotonic())
        return sums

    def _cut(self, step: Step) -> list[_Thin]:
        """For each band. Those of a step over samples have a matrix each, and share the leader's link."""
        own, count = self._workers.own, len(self._bands)
        cut = partial(pieces_of, is_local=all(each.host == own.host for each in self._workers.crew.holders))
        if step.over == "markers":
            return [_Thin(step.thin, cut(wire.pack(step.thin)), Tree(own))] * count
        parts = (step.thin[:, :, band.rows.start : band.rows.stop] for band in self._bands)
        return [_Thin(each, cut(wire.pack(each)), Tree(own, -(-FAN_OUT // count))) for each in parts]

    async def _multiply(self, step: Step, number: int, thins: list[_Thin]) -> Sums:
        found = await all_of(map(partial(self._multiply_band, step, number), self._bands, thins))
        parts, began = zip(*found, strict=True)
        join = partial(np.concatenate, parts, 2) if step.over == "markers" else partial(_total, parts)
        sums: Sums = await self._aside("lead", join) if len(parts) > 1 else parts[0]
        self._workers.spans.add(self._workers.own.name, "check", number, max(began))
        return sums

    async def _multiply_band(self, step: Step, number: int, band: Band, thin: _Thin) -> tuple[Sums, float]:
        share, columns = band.share(step.over, step.planes), thin.numbers.shape[1]
        inline = bytes(thin.pieces[0].body) if len(thin.pieces[0].body) <= INLINE_BYTES else None
        names = tuple(each.checksum for each in thin.pieces)
        ask = Ask(self._job, self._rank, self._workers.own, number, share, columns, names, thin=inline)
        with self._pieces.offering(thin.pieces):
            return await band.multiply(ask, thin.numbers, thin.tree, self._efforts["multiply"])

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
