"""A leader's check of one band: its sketch, decoding each product, and finding whose reply was wrong."""

import asyncio
import statistics
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial

import numpy as np

from kinmul.arithmetic.thin import code, wire
from kinmul.arithmetic.thin.share import Shape
from kinmul.arithmetic.thin.step import Sums, Thin
from kinmul.check.thin import Sketch
from kinmul.errors import KinmulError, Unavailable
from kinmul.planning.plan import Plan
from kinmul.protocol.steps import MakeSketch, ShareName
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps import shares, sketching
from kinmul.worker.steps.asking import SILENCE_S, SLOWEST_GENOTYPES_S
from kinmul.worker.steps.links import Reply
from kinmul.worker.steps.shares import ShareMemory
from kinmul.worker.tasks.context import Equipment

# Others sketch a block only if the sketch is far smaller than its genotypes, and fits one message.
LEAST_ROWS, MOST_MARKERS = 1024, 1 << 20
# A leader sketches a block itself too once its helper takes so many times as long as most, and so much more.
LATE, LATE_S = 1.3, 0.3
# If most have not answered, it waits as long as for the first replies of a step.

Helper = Callable[[MakeSketch], Awaitable[Reply]]


class WrongSketch(Exception):
    """A helper's part of a sketch was wrong. It is mended, but what it has passed so far is in doubt."""


class Checker:
    def __init__(
        self,
        equipment: Equipment,
        memory: ShareMemory,
        effort: Effort,
        plan: Plan,
        band: range,
        tasks: tuple[tuple[str, str], ...],
    ) -> None:
        """`tasks` are as for a `Sketch`."""
        self._equipment, self._memory, self._effort = equipment, memory, effort
        self._plan, self._band, self._tasks = plan, band, tasks
        self._sketch = Sketch(len(band), plan.markers, tasks)
        self._was_helped = False
        self._blaming = asyncio.Lock()

    async def make_sketch(self, helpers: Sequence[Helper]) -> None:
        """Before any product is checked. There is a helper for each block, or none."""
        block = Shape("markers", len(self._band), self._plan.markers, self._plan.p).block
        self._was_helped = bool(helpers) and block >= LEAST_ROWS and self._plan.markers <= MOST_MARKERS
        if not self._was_helped:
            self._sketch = await self._own_sketch()
            return
        spans = [range(len(self._band))[top : top + block] for top in range(0, len(self._band), block)]
        began, took_s, one_at_a_time = time.monotonic(), list[float](), asyncio.Lock()

        def patience_s() -> float:
            if 2 * len(took_s) < len(spans):
                return SILENCE_S + len(self._band) * self._plan.markers / SLOWEST_GENOTYPES_S
            return LATE * statistics.median(took_s) + LATE_S

        async def own(rows: range, asking: asyncio.Future[Reply]) -> Reply:
            while not asking.done() and time.monotonic() < began + patience_s():
                await asyncio.wait([asking], timeout=LATE_S / 3)
            async with one_at_a_time:
                return Reply.of(await sketching.part(self._equipment, self._wish(rows), self._effort))

        async def add(rows: range, helper: Helper) -> None:
            asking = asyncio.ensure_future(helper(self._wish(rows)))
            reply = await _first_success(asking, asyncio.ensure_future(own(rows, asking)))
            self._sketch.add(rows, reply.body)
            self._effort.cpu_s += reply.cpu_s
            took_s.append(time.monotonic() - began)

        await shares.all_of(map(add, spans, helpers))

    async def product(self, thin: Thin, replies: Mapping[ShareName, Reply]) -> tuple[Sums, list[ShareName]]:
        """The checked product, and the shares whose replies were wrong.

        After a failure it puts its own products in place of the replies, until the check passes.
        """
        replies, wrong = dict(replies), list[ShareName]()
        if (sums := await self._checked(thin, replies)) is not None:
            return sums, wrong
        async with self._blaming:
            if self._was_helped:
                own = await self._own_sketch()
                helped, self._sketch, self._was_helped = self._sketch, own, False
                if not own.equals(helped):
                    raise WrongSketch
            for name, reply in replies.items():
                parts = await shares.make(self._equipment, self._memory, name, self._effort)
                own_sums = await shares.multiply(self._equipment, parts, name, thin, self._effort)
                replies[name] = Reply.of(wire.pack(own_sums))
                if replies[name].checksum != reply.checksum:
                    wrong.append(name)
                    if (sums := await self._checked(thin, replies)) is not None:
                        return sums, wrong
        raise KinmulError(f"{self._equipment.name} finds that even its own product fails the check")

    def _wish(self, rows: range) -> MakeSketch:
        """For these rows of the band. The leader fills in the job."""
        start, rank = self._band.start, self._effort.rank
        ends = start + rows.start, start + rows.stop
        return MakeSketch("", rank, self._plan.a, start, ends, self._tasks, self._sketch.seed)

    async def _own_sketch(self) -> Sketch:
        rows, sketch = range(len(self._band)), self._sketch.empty_twin()
        sketch.add(rows, await sketching.part(self._equipment, self._wish(rows), self._effort))
        return sketch

    async def _checked(self, thin: Thin, replies: Mapping[ShareName, Reply]) -> Sums | None:
        effort = Effort(self._effort.rank)
        try:
            sums = await self._equipment.tile_threads.run(effort, partial(self._check, thin, replies))
        except MemoryError:
            raise Unavailable(f"{self._equipment.name} is short of memory") from None
        self._effort.cpu_s += effort.cpu_s
        return sums if self._equipment.drill.verdict(sums is not None) else None

    def _check(self, thin: Thin, replies: Mapping[ShareName, Reply]) -> Sums | None:
        share = next(iter(replies))
        try:
            sums = _decoded(thin.shape[1], replies)
        except ValueError:
            return None
        return sums if self._sketch.passes(share.over, share.planes, thin, sums) else None


async def _first_success(helped: asyncio.Future[Reply], own: asyncio.Future[Reply]) -> Reply:
    try:
        await asyncio.wait([helped, own], return_when=asyncio.FIRST_COMPLETED)
        return helped.result() if helped.done() and not helped.exception() else await own
    finally:
        helped.cancel()
        own.cancel()


def _decoded(columns: int, replies: Mapping[ShareName, Reply]) -> Sums:
    share = next(iter(replies))
    shape, planes = shares.shape_of(share), 1 if share.over == "markers" else len(share.planes)
    sums = np.empty((planes, columns, shape.outputs), np.int64)
    blocks = [sums[:, :, point * shape.block :][:, :, : shape.block] for point in range(share.blocks)]
    if all(name.point < share.blocks for name in replies):
        for name, reply in replies.items():
            wire.unpack(reply.body, shape.block, blocks[name.point])
        return sums
    points = {name.point: np.empty((planes, columns, shape.block), np.int64) for name in replies}
    for name, reply in replies.items():
        own = shares.outputs_of(name)
        wire.unpack(reply.body, len(own), points[name.point][:, :, own.start : own.stop])
    for block, decoded in zip(blocks, code.decode(share.blocks, points), strict=True):
        block[:] = decoded[:, :, : block.shape[2]]
    return sums
