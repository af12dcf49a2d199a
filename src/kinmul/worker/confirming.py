"""Turning an upload's staged chunks into a cohort's."""

import asyncio

import numpy as np

from kinmul import kernel
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.genotypes import chunks
from kinmul.scheduling.messages import Confirm, Confirmed
from kinmul.store import keys
from kinmul.worker.cache import Recent
from kinmul.worker.context import Equipment

REMEMBERED = 4096  # requests


class BadChunk(Exception):
    """It is not what the uploader said it was."""


class Confirmations:
    """A request that is repeated, by any coordinator, joins the first or gets its good answer again."""

    def __init__(self, equipment: Equipment) -> None:
        self._equipment = equipment
        self._known: Recent[Confirm, asyncio.Task[Confirmed]] = Recent(REMEMBERED)

    async def answer(self, request: Confirm) -> Confirmed:
        if (task := self._known.get(request)) is None:
            task = asyncio.create_task(_confirm(self._equipment, request))
            self._known.put(request, task, 1)
        try:
            result = await asyncio.shield(task)
        except Exception:
            self._known.discard(request)
            raise
        if result.bad or result.no_room or result.unavailable:  # the next try may fare better
            self._known.discard(request)
        return result


async def _confirm(equipment: Equipment, request: Confirm) -> Confirmed:
    results = await asyncio.gather(
        *(_confirm_chunk(equipment, request, *chunk) for chunk in request.chunks), return_exceptions=True
    )
    norm, missing, bad = 0, 0, []
    for (index, _, _), result in zip(request.chunks, results, strict=True):
        if isinstance(result, BadChunk):
            bad.append((index, str(result)))
        elif isinstance(result, Refused):
            return Confirmed(no_room=str(result))
        elif isinstance(result, Unavailable | Corrupt):
            return Confirmed(unavailable=str(result))
        elif isinstance(result, BaseException):
            raise result
        else:
            norm, missing = max(norm, result[0]), missing + result[1]
    return Confirmed(norm, missing, tuple(bad))


async def _confirm_chunk(
    equipment: Equipment, request: Confirm, index: int, digest: str, samples: int
) -> tuple[int, int]:
    """The very bytes that were hashed are stored, so nothing that is uploaded later can take their place."""
    size = samples * chunks.row_bytes(request.markers)
    try:
        data = await equipment.store.get_checked(keys.staged(request.cohort, index), digest, size)
    except Corrupt as error:
        raise BadChunk(f"is absent, or is not {size:,} bytes that match its hash") from error
    figures = await asyncio.to_thread(_measure, data, samples, request.markers)
    await equipment.store.put(keys.cohort_chunk(request.cohort, digest), data)
    await equipment.store.get_checked(keys.cohort_chunk(request.cohort, digest), digest)
    await equipment.inputs.keep(digest, data)
    return figures


def _measure(data: bytes, samples: int, markers: int) -> tuple[int, int]:
    """The largest Σ genotype² of a row, and the number of missing calls."""
    width, filler = chunks.row_bytes(markers), -markers % 4
    packed = np.frombuffer(data, np.uint8).reshape(samples, width)
    if filler and (packed[:, -1] >> (8 - 2 * filler) != 4**filler - 1).any():
        raise BadChunk("has rows whose last byte is not filled up with code 3")
    counts = kernel.count_codes(packed)
    return int((counts[:, 1] + 4 * counts[:, 2]).max()), int(counts[:, 3].sum()) - filler * samples
