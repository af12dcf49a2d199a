"""Making a share from the cohort's chunks, and multiplying it on all of this worker's cores."""

import asyncio
import mmap
import os
import tempfile
import threading
import weakref
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.thin import code
from kinmul.arithmetic.thin.share import PANEL, Shape, Share
from kinmul.arithmetic.thin.step import Plane, Sums, Thin
from kinmul.data.chunks import row_bytes
from kinmul.errors import Unavailable
from kinmul.protocol.steps import ShareName
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks.context import Equipment

BATCH_BYTES = 8 << 20  # of packed rows, for each thread
LINE = 64  # of the cache. The kernel is slower on a share that does not begin at one
THREAD_ENTRIES = 1 << 22  # the fewest that are worth a thread of their own


class ShareMemory:
    """Shares lie in memory up to a limit, and beyond it in files without a name, which the system pages."""

    def __init__(self, limit: int, directory: Path) -> None:
        self._left, self._directory, self._lock = limit, directory, threading.RLock()

    def allocate(self, size: int) -> NDArray[np.uint8]:
        if self._take(size):
            weakref.finalize(array := np.zeros(size + LINE, np.uint8), self._take, -size)
            return array[-array.ctypes.data % LINE :][:size]
        try:
            with tempfile.TemporaryFile(dir=self._directory) as file:
                os.posix_fallocate(file.fileno(), 0, size)  # or a full disk would kill the process later
                return np.frombuffer(mmap.mmap(file.fileno(), size), np.uint8)
        except OSError as error:
            raise Unavailable(f"a worker has no room for a share of {size:,} bytes: {error}") from None

    def _take(self, size: int) -> bool:
        with self._lock:
            if fits := size <= self._left:
                self._left -= size
            return fits


def shape_of(name: ShareName) -> Shape:
    return Shape(name.over, name.band[1] - name.band[0], name.cohort.markers, name.blocks)


async def make(equipment: Equipment, memory: ShareMemory, name: ShareName, effort: Effort) -> list[Share]:
    """A part for each thread."""
    cohort, shape, weights = name.cohort, shape_of(name), code.weights(name.blocks, name.point)
    threads = min(equipment.budget.threads, 1 + shape.block * shape.terms // THREAD_ENTRIES)
    missing_share = cohort.missing / cohort.samples / cohort.markers
    parts = [
        Share(shape, weights, outputs, name.planes, missing_share, memory.allocate)
        for outputs in shape.parts(threads)
    ]
    rows = range(*name.band)
    if name.over == "markers" and name.point < name.blocks:
        rows = rows[name.point * shape.block :][: shape.block]
    inputs, height = equipment.inputs, max(1, BATCH_BYTES // row_bytes(cohort.markers) // PANEL) * PANEL
    source = await inputs.open(cohort)

    async def fill(some: Sequence[Share], span: range) -> None:
        loaded = await inputs.load(source, source.chunks_of([span]), effort)
        pieces = [each for each in source.rows([span], loaded) if not isinstance(each, int)]
        if any(len(each) % PANEL for each in pieces[:-1]):
            pieces = [np.concatenate(pieces)]

        def add(part: Share) -> None:
            first = span.start - name.band[0]
            for piece in pieces:
                part.add(first, piece)
                first += len(piece)

        await on_cores(equipment, [partial(add, part) for part in some], effort)

    with equipment.demand.working(effort.rank):
        await inputs.prefetch(source, source.chunks_of([rows]), effort)
        for top in range(0, len(rows), height * threads):
            await fill(parts, rows[top : top + height * threads])
        await on_cores(equipment, [part.finish for part in parts], effort)
    return parts


async def multiply(
    equipment: Equipment, parts: Sequence[Share], name: ShareName, thin: Thin, effort: Effort
) -> Sums:
    planes: Sequence[Plane] = name.planes
    sums = np.zeros(
        (1 if name.over == "markers" else len(planes), thin.shape[1], shape_of(name).block), "<i8"
    )
    with equipment.demand.working(effort.rank):
        await on_cores(equipment, [partial(part.multiply, planes, thin, sums) for part in parts], effort)
    equipment.drill.product(sums[0])
    return sums


async def on_cores(equipment: Equipment, works: Sequence[Callable[[], object]], effort: Effort) -> None:
    """Each takes its turn at a core by the job's rank, as any product does."""

    async def run(work: Callable[[], object]) -> None:
        own = Effort(effort.rank)
        async with equipment.product_gate.turn(effort.rank, size=1 / 4):
            await equipment.product_threads.run(own, work)
        effort.cpu_s += own.cpu_s

    await asyncio.gather(*map(run, works))
