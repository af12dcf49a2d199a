"""A leader's check of one band: its sketch, decoding each product, and finding whose reply was wrong."""

import asyncio
import itertools
import statistics
import time
from collections.abc import Awaitable, Callable, Mapping
from functools import partial

import numpy as np
from msgspec.structs import replace

from kinmul.arithmetic.thin import code, wire
from kinmul.arithmetic.thin.share import Share
from kinmul.arithmetic.thin.step import Sums, Thin
from kinmul.check.thin import Sketch
from kinmul.errors import KinmulError, Unavailable
from kinmul.loops import all_of
from kinmul.protocol.steps import MakeSketch, ShareName
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps import shares, sketching
from kinmul.worker.steps.asking import SILENCE_S, SLOWEST_GENOTYPES_S
from kinmul.worker.steps.links import Reply
from kinmul.worker.steps.racing import helped_or_own
from kinmul.worker.tasks.context import Equipment

# Others sketch a block only if the sketch is far smaller than its genotypes, and fits one message.
LEAST_ROWS, MOST_MARKERS = 1024, 1 << 20
# A leader sketches a block itself too once its helper takes so many times as long as most, and so much more.
LATE, LATE_S = 1.3, 0.3
# If most have not answered, it waits as long as for the first replies of a step.

Helper = Callable[[MakeSketch], Awaitable[Reply]]
MakeShare = Callable[[ShareName, Effort], Awaitable[list[Share]]]


class WrongSketch(Exception):
    """A helper's part of a sketch was wrong. It is mended, but what it has passed so far is in doubt."""


class Checker:
    def __init__(self, equipment: Equipment, make: MakeShare, effort: Effort, whole: MakeSketch) -> None:
        """`whole` would ask for the sketch of all the band."""
        self._equipment, self._make, self._effort, self._whole = equipment, make, effort, whole
        self._band = range(*whole.rows)
        self._was_helped = False
        self._suspects: set[tuple[int, tuple[int, int]]] = set()  # the points and parts that have been wrong
        self._blaming = asyncio.Lock()

    async def make_sketch(self, helpers: Mapping[range, Helper]) -> None:
        """Before any product is checked. The helpers cover all its rows, unless there are none."""
        markers, rows_each = self._whole.cohort.markers, len(self._band) // max(1, len(helpers))
        self._was_helped = bool(helpers) and rows_each >= LEAST_ROWS and markers <= MOST_MARKERS
        if not self._was_helped:
            self._sketch = await self._own_sketch()
            return
        self._sketch = await self._empty_sketch()
        began, took_s, one_at_a_time = time.monotonic(), list[float](), asyncio.Lock()

        def is_late() -> bool:
            if 2 * len(took_s) < len(helpers):
                return time.monotonic() - began > SILENCE_S + len(self._band) * markers / SLOWEST_GENOTYPES_S
            return time.monotonic() - began > LATE * statistics.median(took_s) + LATE_S

        async def own(rows: range) -> Reply:
            async with one_at_a_time:
                return Reply.of(await sketching.part(self._equipment, self._wish(rows), self._effort))

        async def add(rows: range) -> None:
            reply = await helped_or_own(helpers[rows](self._wish(rows)), partial(own, rows), is_late)
            self._sketch.add(range(rows.start - self._band.start, rows.stop - self._band.start), reply.body)
            self._effort.cpu_s += reply.cpu_s
            took_s.append(time.monotonic() - began)

        await all_of(map(add, helpers))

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
            for name in sorted(replies, key=lambda each: (each.point, each.part) not in self._suspects):
                parts = await self._make(name, self._effort)
                own_sums = await shares.multiply(self._equipment, parts, name, thin, self._effort)
                del parts  # or the next share would need room beside it
                reply, replies[name] = replies[name], Reply.of(wire.pack(own_sums))
                if replies[name].checksum != reply.checksum:
                    wrong.append(name)
                    self._suspects.add((name.point, name.part))
                    if (sums := await self._checked(thin, replies)) is not None:
                        return sums, wrong
        raise KinmulError(f"{self._equipment.name} finds that even its own product fails the check")

    def _wish(self, rows: range) -> MakeSketch:
        return replace(self._whole, rows=(rows.start, rows.stop))

    async def _empty_sketch(self) -> Sketch:
        empty = partial(
            Sketch, len(self._band), self._whole.cohort.markers, self._whole.tasks, self._whole.seed
        )
        return await self._equipment.tile_threads.run(Effort(self._effort.rank), empty)

    async def _own_sketch(self) -> Sketch:
        sketch = await self._empty_sketch()
        sketch.add(range(len(self._band)), await sketching.part(self._equipment, self._whole, self._effort))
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


def _decoded(columns: int, replies: Mapping[ShareName, Reply]) -> Sums:
    """Each group's replies lie together, by point and part."""
    share = next(iter(replies))
    shape, planes = shares.shape_of(share), 1 if share.over == "markers" else len(share.planes)
    sums = np.empty((planes, columns, shape.outputs), np.int64)
    by_point = [list(parts) for _, parts in itertools.groupby(replies, key=lambda name: name.point)]
    for first in range(0, len(by_point), share.blocks):
        group = by_point[first : first + share.blocks]
        own = range(shares.outputs_of(group[0][0]).start, shares.outputs_of(group[0][-1]).stop)
        blocks = [
            sums[:, :, point * shape.block :][:, :, own.start : own.stop] for point in range(len(group))
        ]
        if group[-1][0].point < share.blocks:
            for [name], block in zip(group, blocks, strict=True):
                wire.unpack(replies[name].body, len(own), block)
            continue
        points = {parts[0].point: np.empty((planes, columns, len(own)), np.int64) for parts in group}
        for name in itertools.chain(*group):
            part = shares.outputs_of(name)
            place = points[name.point][:, :, part.start - own.start : part.stop - own.start]
            wire.unpack(replies[name].body, len(part), place)
        for block, decoded in zip(blocks, code.decode(share.blocks, points), strict=True):
            block[:] = decoded[:, :, : block.shape[2]]
    return sums
