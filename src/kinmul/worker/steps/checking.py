"""Decoding and checking one coding group's product, and finding whose reply was wrong if it fails."""

import asyncio
import math
from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace

from kinmul.arithmetic.thin import code
from kinmul.arithmetic.thin.step import Sums, Thin
from kinmul.check.thin import Sketch
from kinmul.errors import KinmulError
from kinmul.net.http import Bytes
from kinmul.protocol.steps import ShareName
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps import shares
from kinmul.worker.steps.shares import ShareMemory
from kinmul.worker.tasks.context import Equipment

THREAD_NUMBERS = 1 << 18  # the fewest that are worth a thread of their own


@dataclass(frozen=True)
class Checker:
    equipment: Equipment
    memory: ShareMemory
    effort: Effort

    async def product(
        self, share: ShareName, thin: Thin, sketch: Sketch, replies: Mapping[int, Bytes]
    ) -> tuple[Sums, list[int]]:
        """The checked product, and the points whose replies were wrong.

        After a failure it puts its own products in place of the replies, until the check passes.
        """
        replies, wrong = dict(replies), list[int]()
        if (sums := await self._checked(share, thin, sketch, replies)) is not None:
            return sums, wrong
        for point, reply in replies.items():
            name = replace(share, point=point)
            parts = await shares.make(self.equipment, self.memory, name, self.effort)
            replies[point] = (await shares.multiply(self.equipment, parts, name, thin, self.effort)).tobytes()
            if replies[point] != bytes(reply):
                wrong.append(point)
                if (sums := await self._checked(share, thin, sketch, replies)) is not None:
                    return sums, wrong
        raise KinmulError(f"{self.equipment.name} finds that even its own product fails the check")

    async def _checked(
        self, share: ShareName, thin: Thin, sketch: Sketch, replies: Mapping[int, Bytes]
    ) -> Sums | None:
        shape, columns = shares.shape_of(share), thin.shape[1]
        size = 1 if share.over == "markers" else len(share.planes), columns, shape.block
        if any(len(data) != 8 * math.prod(size) for data in replies.values()):
            return None
        arrays = {point: np.frombuffer(data, "<i8").reshape(size) for point, data in replies.items()}
        sums = np.empty((*size[:2], shape.outputs), np.int64)

        def passes(some: slice) -> bool:
            blocks = code.decode(share.blocks, {point: each[:, some] for point, each in arrays.items()})
            for top, block in zip(range(0, shape.outputs, shape.block), blocks, strict=False):
                sums[:, some, top : top + shape.block] = block[:, :, : shape.outputs - top]
            return sketch.passes(share.over, share.planes, thin[:, some], sums[:, some])

        threads = min(self.equipment.budget.threads, 1 + (thin.size + sums.size) // THREAD_NUMBERS)
        step, efforts = -(-columns // threads), [Effort(self.effort.rank) for _ in range(threads)]
        works = (partial(passes, slice(first, first + step)) for first in range(0, columns, step))
        verdicts = await asyncio.gather(*map(self.equipment.tile_threads.run, efforts, works))
        self.effort.cpu_s += sum(each.cpu_s for each in efforts)
        return sums if self.equipment.drill.verdict(all(verdicts)) else None
