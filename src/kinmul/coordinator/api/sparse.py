"""Routes for small answers from large tables, which are the only results that pass through a coordinator.

A sparse answer has thousands of tiles of a few bytes each. Signed URLs for them would be many times its size.
"""

import asyncio
import base64
import contextlib
import gzip
import io
from collections.abc import Sequence
from typing import Annotated

from fastapi import APIRouter, Query, Request, Response
from fastapi.responses import StreamingResponse

from kinmul.analyses import storage
from kinmul.config import MIB
from kinmul.coordinator.api import listing
from kinmul.coordinator.api.tables import archive_first, find_table, gzip_response, locate_tiles
from kinmul.coordinator.cohorts import labels
from kinmul.coordinator.maintenance import examine
from kinmul.coordinator.service import Caller, Reference, Served, Service, not_found
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.ledger.records.tables import StoredTile, TableRecord
from kinmul.protocol import models
from kinmul.store import keys

SMALL_TILE_BYTES = 16 << 10  # for a larger tile, the URL and the request add under 5%
STREAMS = 8  # from the store, for one request
MOST_PAIRS_BYTES = 16 * MIB  # as stored, which is about two million pairs
MOST_TEXT_RECORD_BYTES = 64 * MIB  # expanded, for a file: 2.4 million pairs, which are sorted in memory

router = APIRouter(prefix="/v1/jobs/{job_id}", tags=["tables"])


@router.post("/tiles", response_model=models.Bundle)
async def small_tiles(
    job_id: Reference, asked: models.BundleRequest, user: Caller, service: Served, request: Request
) -> Response:
    """Returns the tiles of up to 16 KiB themselves. Check each against its digest in the manifest.

    While the store is too full to take the first tile, that one is returned whatever its size.
    """
    first = models.TileRequest(chunks=asked.chunks, partial=True)
    ready = await archive_first(service, user.name, job_id, first, request.state.turn, relay=True)
    small = [tile for tile in ready.values() if tile.size_bytes <= SMALL_TILE_BYTES]
    found = await request.state.turn.released_during(_read(service, small))
    if (tile := ready.get(asked.chunks[0])) and tile.tile not in found and _is_refused(tile):
        found |= await _read(service, [tile])  # within the turn, which bounds the memory that a user takes
    return await _bundle(service, {tile: found.get(tile) for tile in ready}, request)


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
    if table.plan.reducer.kind != "kinship":
        raise Refused("bad-input", f"job {job_id} has the reducer {table.plan.reducer.kind!r}, and no pairs")
    tiles = await _read_all(service, user, job_id, table, request)
    size = _work_bytes(table, tiles)
    body = await service.offload.run(user.name, size, listing.pairs_json, job_id, table, tiles, limit, sample)
    return Response(body, media_type="application/json")


@router.get("/text", response_class=Response, responses={200: {"content": {"text/plain": {}}}})
async def text_file(job_id: Reference, user: Caller, service: Served, request: Request) -> Response:
    """Returns the .kin0 or .grm.sp file that `kinmul fetch` writes, if it has up to two million lines."""
    table = await find_table(service, user.name, job_id)
    reducer = table.plan.reducer
    if reducer.kind != "kinship" and (reducer.kind != "grm" or reducer.minimum is None):
        raise Refused("bad-input", f"job {job_id} has neither pairs nor a sparse relationship matrix")
    tiles = await _read_all(service, user, job_id, table, request)
    if sum(map(storage.expanded_bytes, tiles)) > MOST_TEXT_RECORD_BYTES:
        raise listing.too_long(job_id)
    body = await service.offload.run(
        user.name, _work_bytes(table, tiles), listing.gzipped_text, job_id, table, tiles
    )
    zipped = "gzip" in request.headers.get("accept-encoding", "")
    source = io.BytesIO(body) if zipped else gzip.GzipFile(fileobj=io.BytesIO(body))
    parts = iter(lambda: source.read(MIB), b"")  # which Starlette draws on a thread
    return StreamingResponse(
        parts, headers={"Content-Encoding": "gzip"} if zipped else {}, media_type="text/plain"
    )


async def _read_all(
    service: Service, user: Caller, job_id: str, table: TableRecord, request: Request
) -> list[bytes]:
    """Every tile of an answer that is small enough to pass through a coordinator."""
    numbers = list(table.tiles)
    size = sum(tile.size_bytes for tile in await locate_tiles(service, user.name, job_id, numbers))
    if size > MOST_PAIRS_BYTES:
        raise Refused(
            "bad-input",
            f"the pairs of job {job_id} take {size:,} bytes, and the service lists at most "
            f"{MOST_PAIRS_BYTES:,}; download them with `kinmul fetch`, or ask for a higher minimum",
        )
    tiles: list[bytes] = []
    for start in range(0, len(numbers), models.MAX_BATCH):
        batch = models.TileRequest(chunks=numbers[start : start + models.MAX_BATCH])
        ready = await archive_first(service, user.name, job_id, batch, request.state.turn, relay=True)
        found = await _read(service, list(ready.values()))
        for lost in ready.keys() - found.keys():
            verdict = await examine(service, ready[lost])
            if verdict.outcome == "lost":
                raise Refused("not-found", verdict.message)
            raise Unavailable(f"{verdict.message}; ask again")
        tiles += found.values()
    return tiles


def _work_bytes(table: TableRecord, tiles: list[bytes]) -> int:
    """What listing these tiles takes, in the measure of `Offload`. Even an empty tile takes some work."""
    records = sum(map(storage.expanded_bytes, tiles)) + 1024 * len(tiles)
    return records + labels.json_bytes(table.row_labels, table.column_labels)


def _is_refused(tile: StoredTile) -> bool:
    return bool(tile.no_room and tile.unarchived and tile.good)


async def _read(service: Service, tiles: Sequence[StoredTile]) -> dict[int, bytes]:
    """Those that are intact. Tiles that hold nothing are all one object, which is read once."""
    distinct, found = iter({tile.digest: tile for tile in tiles}.values()), {}

    async def stream() -> None:
        for tile in distinct:
            if tile.unarchived and _is_refused(tile):
                found[tile.digest] = await service.runner.relay.read(tile.unarchived)
                continue
            with contextlib.suppress(Corrupt):
                key = keys.table_tile(tile.table_id, tile.digest)
                found[tile.digest] = await service.store.get_checked(key, tile.digest)

    await asyncio.gather(*(stream() for _ in range(STREAMS)))
    return {tile.tile: found[tile.digest] for tile in tiles if tile.digest in found}


async def _bundle(service: Service, tiles: dict[int, bytes | None], request: Request) -> Response:
    def encode() -> bytes:
        chunks = {tile: base64.b64encode(data).decode() if data else None for tile, data in tiles.items()}
        return gzip.compress(models.Bundle(chunks=chunks).model_dump_json().encode(), 1)

    return gzip_response(await service.aside(encode), request)
