"""Routes for small answers from large tables, which are the only results that pass through a coordinator.

A sparse answer has thousands of tiles of a few bytes each. Signed URLs for them would be many times its size.
"""

import base64
import gzip
import io
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack
from typing import Annotated, TypeVar

from fastapi import APIRouter, Query, Request, Response
from fastapi.responses import StreamingResponse

from kinmul.analyses import storage
from kinmul.analyses.kinds import OF_RELATIONSHIPS
from kinmul.analyses.pc_relate import PAIRS_OF
from kinmul.config import MIB
from kinmul.coordinator import ids
from kinmul.coordinator.api import listing
from kinmul.coordinator.api.tables import find_table, gzip_response, locate_tiles
from kinmul.coordinator.cohorts import labels
from kinmul.coordinator.maintenance import examine
from kinmul.coordinator.offload import INLINE_BYTES
from kinmul.coordinator.service import Caller, Reference, Served, Service, not_found
from kinmul.coordinator.user_limits import Turn
from kinmul.data.id_blocks import BlockedIds
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.gateway.reading import Wanted
from kinmul.ledger.records.tables import TableRecord
from kinmul.planning.costs import tile_count
from kinmul.protocol import models
from kinmul.protocol.segments import Bundled

SMALL_TILE_BYTES = 16 << 10  # for a larger tile, the URL and the request add under 5%
WAIT_S = 10.0  # for tiles whose holders do not answer
MOST_PAIRS_BYTES = 16 * MIB  # as stored, which is about two million pairs
MOST_TEXT_RECORD_BYTES = 64 * MIB  # expanded, for a file: 2.4 million pairs, which are sorted in memory

T = TypeVar("T")

router = APIRouter(prefix="/v1/jobs/{job_id}", tags=["tables"])


@router.post("/tiles", response_model=models.Bundle)
async def small_tiles(
    job_id: Reference, asked: models.BundleRequest, user: Caller, service: Served, request: Request
) -> Response:
    """Returns the tiles of up to 16 KiB themselves. Check each against its digest in the manifest."""
    placed = await locate_tiles(service, user.name, job_id, asked.chunks)
    small = [tile for tile, segment in placed.items() if segment.parts[tile].size <= SMALL_TILE_BYTES]
    read = await _read(service, [Wanted(placed[tile], tile) for tile in small], request)
    return await _bundle(service, dict.fromkeys(placed) | dict(zip(small, read, strict=True)), request)


@router.post("/above", response_model=models.Bundle)
async def large_entries(
    job_id: Reference, asked: models.AboveRequest, user: Caller, service: Served, request: Request
) -> Response:
    """Returns the entries of at least `minimum` in these tiles of a table, as two workers both found them."""
    placed = await locate_tiles(service, user.name, job_id, asked.chunks)
    if (job := await service.ledger.jobs.get(None, job_id)) is None:
        raise not_found("job", job_id)
    if not job.plan.reducer.stores_product:
        raise Refused("bad-input", f"job {job_id} has the reducer {job.plan.reducer.kind!r}, and no table")
    return await _bundle(
        service,
        await service.runner.selector.select(job.plan, placed, asked.minimum, receipts=asked.receipts),
        request,
    )


@router.get("/pairs", response_model=models.RelatedPairs)
async def related_pairs(
    job_id: Reference,
    user: Caller,
    service: Served,
    request: Request,
    limit: Annotated[int, Query(ge=1, le=100_000)] = 5000,
    sample: str | None = None,
) -> Response:
    """Returns a kinship job's closest pairs with their IDs. With `sample`, only those of that IID."""
    table = await find_table(service, user.name, job_id)
    if table.plan.reducer.kind not in PAIRS_OF:
        raise Refused("bad-input", f"job {job_id} has the reducer {table.plan.reducer.kind!r}, and no pairs")
    _require_listable(job_id, table)

    async def work(numbered: dict[int, bytes]) -> bytes:
        tiles = list(numbered.values())
        size, named = work_bytes(table, tiles), await _named_ids(service, user.name, table, tiles)
        return await service.offload.run(
            user.name, size, listing.pairs_json, job_id, table, named, tiles, limit, sample
        )

    return Response(
        await with_all_tiles(service, job_id, table, request, work), media_type="application/json"
    )


@router.get("/text", response_class=Response, responses={200: {"content": {"text/plain": {}}}})
async def text_file(job_id: Reference, user: Caller, service: Served, request: Request) -> Response:
    """Returns the .kin0 or .grm.sp file that `kinmul fetch` writes, if it has up to two million lines."""
    table = await find_table(service, user.name, job_id)
    reducer = table.plan.reducer
    is_sparse_matrix = reducer.kind in OF_RELATIONSHIPS and reducer.minimum is not None
    if reducer.kind not in PAIRS_OF and not (is_sparse_matrix and not table.plan.counts_of_b):
        raise Refused(
            "bad-input", f"job {job_id} has neither pairs nor a sparse relationship matrix of one cohort"
        )
    _require_listable(job_id, table)

    async def work(numbered: dict[int, bytes]) -> bytes:
        tiles = list(numbered.values())
        if sum(map(storage.expanded_bytes, tiles)) > MOST_TEXT_RECORD_BYTES:
            raise listing.too_long(job_id)
        size, named = work_bytes(table, tiles), await _named_ids(service, user.name, table, tiles)
        return await service.offload.run(user.name, size, listing.gzipped_text, job_id, table, named, tiles)

    body = await with_all_tiles(service, job_id, table, request, work)
    zipped = "gzip" in request.headers.get("accept-encoding", "")
    source = io.BytesIO(body) if zipped else gzip.GzipFile(fileobj=io.BytesIO(body))
    parts = iter(lambda: source.read(MIB), b"")  # which Starlette draws on a thread
    return StreamingResponse(
        parts, headers={"Content-Encoding": "gzip"} if zipped else {}, media_type="text/plain"
    )


def _require_listable(job_id: str, table: TableRecord) -> None:
    """Refuses a result that is too large to pass through a coordinator."""
    if (size := table.size_bytes) > MOST_PAIRS_BYTES:
        raise Refused(
            "bad-input",
            f"the pairs of job {job_id} take {size:,} bytes, and the service lists at most "
            f"{MOST_PAIRS_BYTES:,}; download them with `kinmul fetch`, or ask for a higher minimum",
        )


async def with_all_tiles(
    service: Service,
    job_id: str,
    table: TableRecord,
    request: Request,
    work: Callable[[dict[int, bytes]], Awaitable[bytes]],
) -> bytes:
    """Reads a result's tiles, and returns what `work` makes of them.

    Only a few large results are in memory at once, however many users ask. Other requests wait here before
    anything is read for them, and meanwhile give up their turn at the large answers.
    """
    async with AsyncExitStack() as held:
        if table.size_bytes > INLINE_BYTES or ids.lists_of(table):
            await _out_of_turn(request, held.enter_async_context(service.whole_results.held(None)))
        return await work(await _read_tiles(service, job_id, table, request))


async def _out_of_turn(request: Request, waiting: Awaitable[T]) -> T:
    """Awaits something. If the request has a turn at the large answers, it gives that up meanwhile."""
    turn: Turn | None = request.state.turn
    return await (turn.released_during(waiting) if turn else waiting)


async def _read_tiles(
    service: Service, job_id: str, table: TableRecord, request: Request
) -> dict[int, bytes]:
    """Returns all tiles that are not empty, by their numbers and in that order."""
    segments, tiles = await service.ledger.tables.segments(table.table_id), dict[int, bytes]()
    found = await _read(service, [Wanted(each) for each in segments], request)
    for segment, data in zip(segments, found, strict=True):
        if data is None:
            verdict = await examine(service, segment, segment.tile)
            if verdict.outcome == "lost":
                raise Refused("not-found", verdict.message)
            raise Unavailable(f"{verdict.message}; ask again")
        tiles.update(Bundled(segment.tile, segment.index, data).tiles())
    if await service.ledger.tables.count_tiles(table.table_id) != tile_count(table.plan):
        raise Refused("not-found", f"job {job_id} has just been deleted, or the ledger has lost part of it")
    return dict(sorted(tiles.items()))


async def _named_ids(
    service: Service, user: str, table: TableRecord, tiles: list[bytes]
) -> dict[str, BlockedIds]:
    """By their digest, the IDs that lie in blocks, with only those blocks that the pairs' samples are in."""
    if table.plan.reducer.kind not in PAIRS_OF or not (lists := ids.lists_of(table)):
        return {}
    named = await service.offload.run(user, work_bytes(table, tiles), listing.named_blocks, table, tiles)
    return {
        each.digest: await ids.load(service.ledger.id_blocks, each, named.get(each.digest, []))
        for each in set(lists.values())
    }


def work_bytes(table: TableRecord, tiles: list[bytes]) -> int:
    """What listing these tiles takes, in the measure of `Offload`. Even an empty tile takes some work."""
    records = sum(map(storage.expanded_bytes, tiles)) + 1024 * len(tiles)
    records += INLINE_BYTES * bool(ids.lists_of(table))  # each pair may need a block of IDs expanded
    return records + labels.json_bytes(table.row_labels, table.column_labels)


async def _read(service: Service, wanted: Sequence[Wanted], request: Request) -> list[bytes | None]:
    """None for a part that is missing or rotten. Waiting for it holds up no other request of the user's."""
    try:
        outcomes = await _out_of_turn(request, service.reader.read(wanted, WAIT_S))
    except Corrupt as error:
        raise Refused("not-found", str(error)) from None
    for outcome in outcomes:
        if isinstance(outcome, Unavailable):
            raise outcome
    return [each if isinstance(each, bytes) else None for each in outcomes]


async def _bundle(service: Service, tiles: dict[int, bytes | None], request: Request) -> Response:
    def encode() -> bytes:
        chunks = {tile: base64.b64encode(data).decode() if data else None for tile, data in tiles.items()}
        return gzip.compress(models.Bundle(chunks=chunks).model_dump_json().encode(), 1)

    return gzip_response(await service.aside(encode), request)
