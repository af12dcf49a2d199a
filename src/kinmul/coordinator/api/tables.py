"""Routes for reading finished tables. The tiles themselves come straight from the store."""

import gzip
import time

from fastapi import APIRouter, Request, Response

from kinmul.coordinator.cohorts import labels
from kinmul.coordinator.maintenance import examine
from kinmul.coordinator.results.provenance import provenance
from kinmul.coordinator.service import Caller, Reference, Served, Service, not_found
from kinmul.coordinator.user_limits import Turn
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.records.tables import StoredTile, TableRecord
from kinmul.protocol import models
from kinmul.store import keys

TILE_ENTRY_BYTES = 75  # a tile's number and digest in the manifest
ARCHIVE_WAIT_S = 60.0  # outlasts the recomputing of a tile, and not the timeout of a simple client
PARTIAL_WAIT_S = 10.0
RECHECK_S = 0.25  # another coordinator may have archived the tiles, or they were recomputed elsewhere

router = APIRouter(prefix="/v1/jobs/{job_id}", tags=["tables"])


@router.get("/manifest", response_model=models.Manifest)
async def get_manifest(
    job_id: Reference, user: Caller, service: Served, request: Request, compact: bool = False
) -> Response:
    """With `compact`, a list of IDs that equals an earlier one is left out, and `same_as` names that one."""
    table = await find_table(service, user.name, job_id)
    size = labels.json_bytes(table.row_labels, table.column_labels) + TILE_ENTRY_BYTES * len(table.tiles)
    body = await service.offload.run(user.name, size, _manifest_json, job_id, table, compact)
    return gzip_response(body, request)


@router.post("/urls")
async def table_urls(
    job_id: Reference, asked: models.TileRequest, user: Caller, service: Served, request: Request
) -> models.Urls:
    """Returns signed URLs to GET tiles from. Check each tile against its digest in the manifest.

    Tiles that still lie on workers are archived first.
    """
    ready = await archive_first(service, user.name, job_id, asked, request.state.turn)
    stored = [keys.table_tile(tile.table_id, tile.digest) for tile in ready.values()]
    signed = dict(zip(ready, await service.store.download_urls(stored, models.URL_LIFE_S), strict=True))
    urls = [signed.get(tile, []) for tile in asked.chunks]
    streams, uploading = None, service.runner.archiver.is_anyone_uploading
    if asked.download:
        streams = service.runner.readers.streams_for(
            user.name, asked.download, time.monotonic(), yielding=uploading
        )
    return models.Urls(urls=urls, authority=service.config.external.store_authority, streams=streams)


@router.post("/corrupt")
async def report_corrupt(
    job_id: Reference, asked: models.CorruptChunk, user: Caller, service: Served
) -> models.Verdict:
    """Reports a tile that is missing or fails its hash. If the service finds the same, it is recomputed."""
    [placed] = await locate_tiles(service, user.name, job_id, [asked.chunk])
    return await examine(service, placed)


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


async def archive_first(
    service: Service, user: str, job_id: str, asked: models.TileRequest, turn: Turn, *, relay: bool = False
) -> dict[int, StoredTile]:
    """Waits until the tiles that the reader needs are archived. Returns all asked for that the store has.

    A tile whose repair has failed is not waited for. Its reader finds it missing, and is told why. With
    `relay`, nor are those that a full store refuses, since the caller reads them from their holders.
    """
    needed = set(asked.chunks[:1] if asked.partial else asked.chunks)
    began, most_behind = time.monotonic(), 0
    while True:
        placed = await locate_tiles(service, user, job_id, asked.chunks)
        most_behind = max(most_behind, behind := placed[0].tiles_unarchived if placed else 0)
        waiting = {t.tile: t.unarchived for t in placed if t.unarchived and (t.good or t.repairing)}
        if waiting:
            count = len(needed & waiting.keys())
            for tile in await turn.released_during(
                service.runner.archiver.archive([*waiting.values()], count, RECHECK_S)
            ):
                del waiting[tile]
        ready = {tile.tile: tile for tile in placed if tile.tile not in waiting}
        if needed <= ready.keys():
            return ready
        waited_s = time.monotonic() - began
        if placed[0].no_room and relay:
            ready |= {t.tile: t for t in placed if t.tile in waiting and t.good}
            if needed <= ready.keys():
                return ready
        elif placed[0].no_room and (asked.partial or waited_s > PARTIAL_WAIT_S):  # freed room shows late
            raise Refused(
                "no-room",
                f"the tile has no URL until it is archived, but {placed[0].no_room}. Meanwhile `kinmul "
                f"fetch`, the Python client and POST /v1/jobs/{job_id}/tiles can read it",
            )
        if waited_s > (PARTIAL_WAIT_S if asked.partial else ARCHIVE_WAIT_S):
            if asked.partial and behind < most_behind:
                return ready  # the archive is only busy, and the client asks again
            if asked.partial and placed[0].repairing and service.runner.census().live:
                return ready  # recomputing may take as long as the job did, and the client asks again
            raise Unavailable(
                f"tile {next(iter(waiting))} of job {job_id} is not archived yet, and reading it needs the "
                "workers and the store; it is not lost, so try again when they are up"
            )


async def locate_tiles(service: Service, user: str, job_id: str, tiles: list[int]) -> list[StoredTile]:
    placed = await service.ledger.tables.locate(user, job_id, tiles)
    if absent := [tile for tile in tiles if tile not in placed]:
        raise await _why_not(service, user, job_id, f"its manifest has no tile {absent[0]:,}")
    return [placed[tile] for tile in tiles]


async def _why_not(service: Service, user: str, job_id: str, if_done: str) -> Refused:
    job = await service.ledger.jobs.get(user, job_id)
    if job is None:
        return not_found("job", job_id)
    why = if_done if job.state == "done" else f"it has no table, because it is {job.state}"
    return Refused("bad-input", f"job {job_id}: {why}")


def _manifest_json(job_id: str, table: TableRecord, compact: bool) -> bytes:
    manifest = manifest_of(job_id, table)
    return gzip.compress((manifest.compacted() if compact else manifest).model_dump_json().encode(), 1)


def manifest_of(job_id: str, table: TableRecord) -> models.Manifest:
    plan = table.plan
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
        chunks=table.tiles,
        row_samples=rows.samples,
        row_families=rows.families,
        column_samples=columns.samples,
        column_families=columns.families,
        row_digest=table.row_digest,
        column_digest=table.column_digest,
        provenance=provenance(job_id, table, rows, columns),
    )
