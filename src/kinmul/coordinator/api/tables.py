"""Routes for reading finished tables. The tiles themselves come from the gateways."""

import gzip
import time

from fastapi import APIRouter, Request, Response

from kinmul.coordinator.cohorts import labels
from kinmul.coordinator.maintenance import examine
from kinmul.coordinator.results.provenance import provenance
from kinmul.coordinator.service import Caller, Reference, Served, Service, not_found
from kinmul.errors import Refused
from kinmul.gateway import signing
from kinmul.ledger.records.segments import StoredSegment
from kinmul.ledger.records.tables import TableRecord
from kinmul.planning import costs
from kinmul.protocol import models
from kinmul.protocol.segments import EMPTY_TILE, EMPTY_TILE_DIGEST

TILE_ENTRY_BYTES = 75  # a tile's number and digest in the manifest

router = APIRouter(prefix="/v1/jobs/{job_id}", tags=["tables"])


@router.get("/manifest", response_model=models.Manifest)
async def get_manifest(
    job_id: Reference,
    user: Caller,
    service: Served,
    request: Request,
    compact: bool = False,
    omit_empty: bool = False,
) -> Response:
    """With `compact`, a list of IDs that equals an earlier one is left out, and `same_as` names that one.

    With `omit_empty`, so are the tiles of a sparse answer that have no records.
    """
    table = await find_table(service, user.name, job_id)
    tiles = costs.tile_count(table.plan)
    listed = min(tiles, table.size_bytes // len(EMPTY_TILE)) if omit_empty else tiles
    size = labels.json_bytes(table.row_labels, table.column_labels) + max(
        TILE_ENTRY_BYTES * listed, len(table.segments)
    )
    body = await service.offload.run(user.name, size, _manifest_json, job_id, table, compact, omit_empty)
    return gzip_response(body, request)


@router.post("/urls")
async def table_urls(
    job_id: Reference, asked: models.TileRequest, user: Caller, service: Served, request: Request
) -> models.Urls:
    """Returns signed URLs to GET tiles from. Check each tile against its digest in the manifest."""
    placed = await locate_tiles(service, user.name, job_id, asked.chunks)
    paths = [signing.tile_path(placed[tile].table_id, placed[tile].tile, tile) for tile in asked.chunks]
    urls = service.gateways.urls(paths, user.name, request.url.hostname)
    streams, uploading = None, service.runner.archiver.is_anyone_uploading
    if asked.download:
        streams = service.runner.readers.streams_for(
            user.name, asked.download, time.monotonic(), yielding=uploading
        )
    return models.Urls(urls=urls, streams=streams)


@router.post("/bundle-urls")
async def bundle_urls(job_id: Reference, user: Caller, service: Served, request: Request) -> models.Urls:
    """Returns one list of signed URLs, at which the Python client fetches many small segments at once."""
    [first] = (await locate_tiles(service, user.name, job_id, [0])).values()
    path = signing.bundle_path(first.table_id)
    return models.Urls(urls=service.gateways.urls([path], user.name, request.url.hostname))


@router.post("/corrupt")
async def report_corrupt(
    job_id: Reference, asked: models.CorruptChunk, user: Caller, service: Served
) -> models.Verdict:
    """Reports a tile that is missing or fails its hash. If the service finds the same, it is recomputed."""
    placed = await locate_tiles(service, user.name, job_id, [asked.chunk])
    return await examine(service, placed[asked.chunk], asked.chunk)


def prepare_for_manifest(service: Service, tiles: int) -> None:
    service.offload.prepare(TILE_ENTRY_BYTES * tiles, _manifest_json)


def gzip_response(gzipped_json: bytes, request: Request) -> Response:
    """Sample IDs and digests are most of what a sparse answer's reader downloads, so they are gzipped."""
    if "gzip" in request.headers.get("accept-encoding", ""):
        return Response(gzipped_json, headers={"Content-Encoding": "gzip"}, media_type="application/json")
    return Response(gzip.decompress(gzipped_json), media_type="application/json")


async def find_table(service: Service, user: str, job_id: str) -> TableRecord:
    table = await service.ledger.tables.get(user, job_id)
    if table is None:
        raise await _why_not(service, user, job_id, "it has only just finished; ask again")
    return table


async def locate_tiles(
    service: Service, user: str, job_id: str, tiles: list[int]
) -> dict[int, StoredSegment]:
    placed = await service.ledger.tables.locate(user, job_id, tiles)
    if absent := [tile for tile in tiles if tile not in placed]:
        raise await _why_not(service, user, job_id, f"its manifest has no tile {absent[0]:,}")
    return placed


async def _why_not(service: Service, user: str, job_id: str, if_done: str) -> Refused:
    job = await service.ledger.jobs.get(user, job_id)
    if job is None:
        return not_found("job", job_id)
    why = if_done if job.state == "done" else f"it has no table, because it is {job.state}"
    return Refused("bad-input", f"job {job_id}: {why}")


def _manifest_json(job_id: str, table: TableRecord, compact: bool, omit_empty: bool = False) -> bytes:
    manifest = manifest_of(job_id, table, omit_empty=omit_empty)
    return gzip.compress((manifest.compacted() if compact else manifest).model_dump_json().encode(), 1)


def manifest_of(job_id: str, table: TableRecord, *, omit_empty: bool = True) -> models.Manifest:
    plan, named = table.plan, table.tiles()
    chunks = (
        {tile: each for tile, each in named.items() if each != EMPTY_TILE_DIGEST} if omit_empty else named
    )
    rows, columns = labels.without_markers(table.row_labels), labels.without_markers(table.column_labels)
    return models.Manifest(
        job=job_id,
        reducer=plan.reducer.kind,
        minimum=plan.reducer.minimum,
        within=plan.reducer.within,
        shape=(plan.a.samples, plan.b.samples),
        markers=plan.markers,
        chunk_shape=plan.tile_shape,
        grid=plan.grid,
        symmetric=plan.symmetric,
        transposed=table.transposed,
        chunks=chunks,
        empty_chunks=len(named) - len(chunks),
        row_samples=rows.samples,
        row_families=rows.families,
        column_samples=columns.samples,
        column_families=columns.families,
        row_digest=table.row_digest,
        column_digest=table.column_digest,
        provenance=provenance(job_id, table, rows, columns),
    )
