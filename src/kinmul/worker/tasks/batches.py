"""What all tasks on a batch of stripes share: doing them side by side, and offering what they make."""

import asyncio
import math
from collections.abc import Callable, Coroutine, Sequence
from typing import NamedTuple, TypeVar

from kinmul.protocol.replies import Bytes, Piece, Tag, seal
from kinmul.protocol.tasks import Decode, Multiply, Task
from kinmul.protocol.vouchers import voucher
from kinmul.worker.resources.turns import Effort
from kinmul.worker.segments.writing import SegmentWriter
from kinmul.worker.tasks.context import JobContext

T = TypeVar("T")
R = TypeVar("R")


async def side_by_side(
    work: Callable[[T, Effort], Coroutine[None, None, R]],
    parts: Sequence[T],
    effort: Effort,
    is_failure: Callable[[R], bool] = lambda _: False,
) -> list[R]:
    """The results in order, or only the first failure. The worker's gates decide how many run at once."""
    if len(parts) == 1:
        return [await work(parts[0], effort)]
    efforts = [Effort(effort.rank) for _ in parts]
    running = [asyncio.create_task(each) for each in map(work, parts, efforts)]
    try:
        for ending in asyncio.as_completed(running):
            if is_failure(result := await ending):
                return [result]
        return [each.result() for each in running]
    finally:
        for each in running:
            each.cancel()
        await asyncio.gather(*running, return_exceptions=True)
        effort.cpu_s += sum(each.cpu_s for each in efforts)
        effort.wall_s += sum(each.wall_s for each in efforts)


class Finished(NamedTuple):
    """A tile, or a reply that would be one if the table stored it."""

    packed: Bytes  # its products, for its checkers
    tile: int | None = None
    stored: bytes = b""  # what the reducer makes of them
    digest: str = ""
    entries_hash: str = ""

    @property
    def size(self) -> int:
        return len(self.packed) + (0 if self.stored is self.packed else len(self.stored))


class Overflow(Exception):
    """A task's tiles take more than its `most_bytes`."""


def segment_writer(context: JobContext, task: Task, tiles: Sequence[int], *, checked: bool) -> SegmentWriter:
    return SegmentWriter(
        context.equipment.tiles, context.job, (context.epoch, task.id), tiles, checked=checked
    )


class Output:
    """Where a task puts what it makes, for other workers to fetch."""

    def __init__(self, context: JobContext, task: Multiply | Decode, segment: SegmentWriter) -> None:
        self._context, self._task, self._segment = context, task, segment
        self._room = (task.most_bytes if isinstance(task, Multiply) else 0) or math.inf

    async def offer_tile(self, tag: Tag, made: Finished, effort: Effort) -> None:
        """The last tile waits for the sync. Its voucher is a checker's proof that the segment is on disk."""
        segment, vouched = self._segment, ""
        self._room -= len(made.stored)
        if self._room < 0:
            raise Overflow
        if made.tile is not None and (
            sealed := await segment.add(made.tile, made.stored, made.digest, made.entries_hash)
        ):
            vouched = voucher(self._context.key, segment.tiles[0], *sealed)
        self.offer([seal(tag, made.packed, made.digest, effort.cpu_s, vouched)], effort)

    def offer(self, pieces: Sequence[Piece], effort: Effort) -> None:
        """All those of one stripe."""
        expected = len(pieces) * (1 + len(self._task.following))
        self._context.equipment.held.add(pieces, effort.rank, batch=self._task.stripe, expected=expected)
