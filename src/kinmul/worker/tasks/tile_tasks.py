"""What happens to a tile after the multiplying.

The worker that made it reduces it and syncs the result. Another worker checks the products, reduces them too,
and syncs the same bytes.
"""

import asyncio
import contextlib
from functools import partial
from typing import TypedDict

from kinmul.data.chunks import digest
from kinmul.planning import costs
from kinmul.protocol.replies import Piece
from kinmul.protocol.tasks import DECODED, Check, Decode, Fault, Status
from kinmul.worker.resources.room import Claim
from kinmul.worker.resources.turns import Effort
from kinmul.worker.segments.writing import SegmentWriter
from kinmul.worker.tasks import finishing, reducing, sketching
from kinmul.worker.tasks.batches import Finished, Output, segment_writer, side_by_side
from kinmul.worker.tasks.context import JobContext
from kinmul.worker.tasks.gathering import fetching, gather
from kinmul.worker.tasks.packing import is_crowded, stored_part

NOT_YET_S = 1.0  # for which a decoder holds back, since the tile's own reply has come after all


class Ending(TypedDict, total=False):
    """Fields of an `Outcome`."""

    status: Status
    source_cpu_s: float
    digest: str
    entries_hash: str
    size: int
    used: tuple[int, ...]
    faults: tuple[Fault, ...]
    detail: str
    voucher: str
    index: bytes


async def decode(context: JobContext, task: Decode, effort: Effort) -> Ending:
    parts = task.one_by_one(context.plan)
    with segment_writer(context, task, [each.tile for each in parts], checked=False) as segment:
        work = partial(_decode_tile, context, Output(context, task, segment))
        return (await side_by_side(work, parts, effort, _is_short))[0]


def _is_short(ending: Ending) -> bool:
    return ending["status"] == "short"


async def _decode_tile(context: JobContext, output: Output, task: Decode, effort: Effort) -> Ending:
    plan, equipment = context.plan, context.equipment
    if plan.reducer.needs_counts or plan.centred_by:
        await sketching.prefetch_bands(context, task.tile, effort)
    with equipment.unsynced.claim(effort.rank) as claim:
        ending, finished = await _solve(context, task, claim, effort)
        if finished:
            await output.offer_tile(context.tag(task.stripe, task.tile, DECODED, task.id), finished, effort)
    return ending


async def _solve(
    context: JobContext, task: Decode, unsynced: Claim, effort: Effort
) -> tuple[Ending, Finished | None]:
    plan, equipment = context.plan, context.equipment
    async with contextlib.AsyncExitStack() as stack:
        if plan.systematic:
            # A stripe's decoders share its replies. They take room for all at once, or two stripes could
            # each hold a part and wait for the rest.
            stripe, size = (context.job, task.stripe), plan.needed * costs.piece_bytes(plan)
            await stack.enter_async_context(equipment.to_decode.shared(stripe, effort.rank, size))
        else:  # its replies all exist by now and are large, so they are fetched only in the task's turn
            await stack.enter_async_context(context.tile_turn(effort))
        gathered = await gather(context, task, plan.needed)
        if len(gathered.pieces) < plan.needed:
            return Ending(status="short", faults=gathered.faults), None
        if plan.systematic:
            await asyncio.sleep(NOT_YET_S * (task.tile in context.received))
            await stack.enter_async_context(context.tile_turn(effort))
        products = await equipment.tile_threads.run(effort, lambda: gathered.products(task.tile))
        finished = await finishing.finish(context, task.tile, products, effort)
        await unsynced.take(finished.size)
    return Ending(status="done", used=gathered.used, faults=gathered.faults), finished


async def verify(context: JobContext, task: Check, effort: Effort) -> Ending:
    """A wrong tile is reported only when all have come, since the owner takes that for the maker's end."""
    parts = task.one_by_one(context.plan)
    with segment_writer(context, task, [each.tile for each in parts], checked=True) as segment:
        endings = await side_by_side(partial(_verify_tile, context, segment), parts, effort, _is_short)
    whole = Ending()
    for ending in endings:
        if ending["status"] != "done":
            return ending
        whole.update(ending)
    whole["source_cpu_s"] = sum(each["source_cpu_s"] for each in endings)
    whole["voucher"] = "".join(each["voucher"] for each in endings)
    return whole


async def _verify_tile(context: JobContext, segment: SegmentWriter, task: Check, effort: Effort) -> Ending:
    """The verdict is on the very bytes that this worker then syncs."""
    equipment = context.equipment
    with equipment.demand.working(effort.rank):
        await sketching.prefetch_bands(context, task.tile, effort)  # first, so that no room is held meanwhile
    with equipment.to_check.claim(effort.rank) as claim:
        piece = await _receive(context, task, claim, effort)
        if isinstance(piece, Fault):
            context.received.discard(task.tile)
            if piece.kind == "spoiled":  # perhaps by this machine, so it is for an audit to lay the blame
                return Ending(status="wrong", faults=(piece,))
            return Ending(status="short", faults=(piece,))
        async with context.tile_turn(effort, only_checks=not is_crowded(context.plan, piece)):
            with equipment.meter.during("computing"):
                entries = await finishing.check(context, task.tile, piece, effort)
        stored = stored_part(context.plan, piece)
        if entries is None:
            # The digest travels beside the checksum, and so may have been damaged on the way.
            named = await equipment.tile_threads.run(effort, lambda: digest(stored) == piece.digest)
            fault = Fault(task.source.task, "spoiled", "sent a tile that does not match its digest")
            return Ending(status="wrong", faults=() if named else (fault,))
        with equipment.meter.during("disk"):
            sealed = await segment.add(task.tile, stored, piece.digest, entries)
    ending = Ending(status="done", source_cpu_s=piece.cpu_s, voucher=piece.voucher)
    if sealed:
        ending["digest"], ending["size"], ending["entries_hash"], ending["index"] = sealed
    return ending


async def _receive(context: JobContext, task: Check, claim: Claim, effort: Effort) -> Piece | Fault:
    with fetching(context, task, task.source, claim) as arrival:
        if task.source.point != DECODED:
            arrival.add_done_callback(
                lambda done: None if done.cancelled() else context.received.add(task.tile)
            )
        with context.equipment.demand.working(effort.rank):
            await sketching.prepare(context, task.tile, effort, reducing.needs(context, task.tile))
        with context.equipment.meter.during("tiles", claim.settled.is_set):  # until then it is being made
            return await asyncio.shield(arrival)
