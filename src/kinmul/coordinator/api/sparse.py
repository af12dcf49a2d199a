"""Routes for small answers from large tables, which are the only results that pass through a coordinator.

A sparse answer has thousands of tiles of a few bytes each. Signed URLs for them would be many times its size.
"""

import asyncio
import base64
import contextlib
import gzip
from collections.abc import Sequence
from typing import Annotated

import numpy as np
from fastapi import APIRouter, Query, Request, Response
from numpy.typing import NDArray

from kinmul.analyses import kinship, storage
from kinmul.config import MIB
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
SORTED_PAIRS = 1 << 18  # at a time, beside the closest so far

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
) -> Response:
    """Returns a kinship job's closest pairs, with their samples' IDs."""
    table = await find_table(service, user.name, job_id)
    if table.plan.reducer.kind != "kinship":
        raise Refused("bad-input", f"job {job_id} has the reducer {table.plan.reducer.kind!r}, and no pairs")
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
    size = sum(map(storage.expanded_bytes, tiles)) + labels.json_bytes(table.row_labels, table.column_labels)
    body = await service.offload.run(user.name, size, _closest_json, table, tiles, limit)
    return Response(body, media_type="application/json")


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


def _closest(tiles: list[bytes], limit: int, *, transposed: bool) -> tuple[NDArray[np.void], int]:
    """The closest pairs, and the number of all. A tile of equal samples expands 200-fold."""

    def best(parts: list[NDArray[np.void]]) -> NDArray[np.void]:
        pairs = np.concatenate(parts)
        return pairs[np.lexsort((pairs["column"], pairs["row"], -kinship.coefficients(pairs)))[:limit]]

    kept, total, sorted_at = [np.empty(0, kinship.PAIR)], 0, 0
    for tile in tiles:
        pairs = storage.expand_records(tile, kinship.PAIR)
        for at in range(0, len(pairs), SORTED_PAIRS):
            some = pairs[at : at + SORTED_PAIRS]
            kept.append(kinship.transposed(some) if transposed else some.copy())
            if (total := total + len(some)) - sorted_at >= SORTED_PAIRS:
                kept, sorted_at = [best(kept)], total
    return best(kept), total


def _closest_json(table: TableRecord, tiles: list[bytes], limit: int) -> bytes:
    closest, total = _closest(tiles, limit, transposed=table.transposed)
    first, second = map(labels.without_markers, (table.row_labels, table.column_labels))
    values = zip(
        closest.tolist(), kinship.coefficients(closest).tolist(), kinship.degrees(closest), strict=True
    )
    listed = [
        models.RelatedPair(
            fid1=first.families[row] if first.families else None,
            iid1=first.samples[row] if first.samples else str(row),
            fid2=second.families[column] if second.families else None,
            iid2=second.samples[column] if second.samples else str(column),
            nsnp=nsnp,
            hethet=hethet,
            ibs0=ibs0,
            kinship=value,
            degree=degree,
        )
        for (row, column, nsnp, hethet, ibs0, *_), value, degree in values
    ]
    return models.RelatedPairs(total=total, pairs=listed).model_dump_json().encode()
