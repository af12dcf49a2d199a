"""Routes for reading finished tables. The tiles themselves come from the gateways."""

import gzip
import math
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import chain

import msgspec
from fastapi import APIRouter, Request, Response
from fastapi.responses import StreamingResponse
from isal import isal_zlib

from kinmul.config import MIB
from kinmul.coordinator import ids
from kinmul.coordinator.maintenance import examine
from kinmul.coordinator.results import bundling, manifests
from kinmul.coordinator.service import Caller, Reference, Served, Service, not_found
from kinmul.errors import Refused
from kinmul.gateway import signing
from kinmul.ledger.records.jobs import JobRecord
from kinmul.ledger.records.segments import StoredSegment
from kinmul.ledger.records.tables import TableRecord
from kinmul.planning import costs
from kinmul.protocol import bundles, models
from kinmul.protocol.outcomes import MOST_EARLY_TILES, Committed

TILE_ENTRY_BYTES = 75  # a tile's number and digest in the manifest
SHORT_BYTES = 8 << 10  # a manifest that takes less time to send than to compress
FEW_PACKED_IDS_BYTES = 256 << 10
FEW_PARTS = 64  # are bundled in less time than it takes to wake a thread
DOWNLOAD_TILES = 16  # a request for so many is part of a download, during which the archive may rest
FEW_SAMPLES = 10_000  # whose IDs go with a job's report, and so need none of the user's turns
JUST_FINISHED = "it has only just finished; ask again"
_NOTHING = bundles.Asked()

router = APIRouter(prefix="/v1/jobs/{job_id}", tags=["tables"])


@router.get("/manifest", response_model=models.Manifest)
async def get_manifest(
    job_id: Reference,
    user: Caller,
    service: Served,
    request: Request,
    compact: bool = False,
    omit_empty: bool = False,
    omit_tiles: bool = False,
    omit_many_ids: bool = False,
    omit_id_blocks: bool = False,
) -> Response:
    """With `compact`, a list of IDs that equals an earlier one is left out, and `same_as` names that one.

    With `omit_empty`, so are the tiles of a sparse answer that have no records, and with `omit_tiles` all.
    With `omit_many_ids`, so are the IDs of cohorts of over about 50,000 samples, and with
    `omit_id_blocks` those that can be fetched in blocks.
    """
    table = await find_table(service, user.name, job_id, FEW_PACKED_IDS_BYTES if omit_many_ids else None)
    lists = {} if omit_id_blocks else ids.lists_of(table)
    if omit_many_ids and (lists or not manifests.has_few_ids(table)):
        table, lists = msgspec.structs.replace(table, row_labels=b"", column_labels=b""), {}
    side = await labelled_side(service, table)
    if omit_many_ids or manifests.has_few_ids(table):
        head = manifests.head(job_id, table, compact, bool(lists), side)
    else:
        head = await service.offload.run(
            user.name, manifests.FEW_IDS_BYTES, manifests.head, job_id, table, compact, bool(lists), side
        )
    pages = [] if omit_tiles else await service.ledger.tables.digests(table.table_id)
    if not omit_tiles and sum(map(len, pages)) != costs.tile_count(table.plan):
        await find_table(service, user.name, job_id, 0)  # it may have been deleted meanwhile
    blocks = {stored: await ids.load(service.ledger.id_blocks, stored) for stored in set(lists.values())}
    fields = ids.as_fields({name: blocks[stored] for name, stored in lists.items()})
    parts = chain([head], fields, manifests.tail(pages, omit_empty))
    if len(head) + TILE_ENTRY_BYTES * sum(map(len, pages)) <= SHORT_BYTES:
        return Response(b"".join(parts), media_type="application/json")
    zipped = "gzip" in request.headers.get("accept-encoding", "")
    return StreamingResponse(  # which draws the parts on a thread
        _gzipped(parts) if zipped else _sliced(parts),
        headers={"Content-Encoding": "gzip"} if zipped else {},
        media_type="application/json",
    )


@router.post("/urls")
async def table_urls(
    job_id: Reference, asked: models.TileRequest, user: Caller, service: Served, request: Request
) -> models.Urls:
    """Returns signed URLs to GET tiles from. Check each tile against its digest in the manifest."""
    placed = await locate_tiles(service, user.name, job_id, asked.chunks)
    paths = [signing.tile_path(placed[tile].table_id, placed[tile].tile, tile) for tile in asked.chunks]
    return models.Urls(urls=service.gateways.urls(paths, user.name, request.url.hostname))


@router.post("/bundle-urls", response_model=bundles.Listing)
async def bundle_urls(
    job_id: Reference, user: Caller, service: Served, request: Request, asked: bundles.Asked = _NOTHING
) -> Response:
    """Returns signed URLs that each open many tiles or segments, and their digests. The client reads so."""
    if asked.stop - asked.start > (1 if asked.by_tile else bundles.MOST_SPAN):
        raise Refused(
            "bad-input", f"from start to stop there may be {bundles.MOST_SPAN:,} tiles, or 1 by_tile"
        )

    def sign(path: str) -> list[str]:
        return service.gateways.urls([path], user.name, request.url.hostname)[0]

    if asked.chunks or asked.by_tile:
        placed = await locate_tiles(service, user.name, job_id, asked.chunks or [asked.start], asked.early)
        tiles = [(tile, placed[tile]) for tile in asked.chunks]
        tiles = tiles or [(tile, segment) for segment in placed.values() for tile in segment.parts]
        parts, cut = len(tiles), partial(bundling.of_tiles, tiles, sign)
    elif span := await service.ledger.tables.span(user.name, job_id, asked.start, asked.stop):
        parts, cut = span.parts // 8, partial(bundling.of_segments, span, sign)
    else:
        raise await _why_not(service, user.name, job_id, JUST_FINISHED)
    listing = cut() if parts <= FEW_PARTS else await service.aside(cut)
    if len(asked.chunks) >= DOWNLOAD_TILES:
        service.runner.archiver.note_reader(job_id)
    return Response(listing.model_dump_json(), media_type="application/json")


@router.post("/corrupt")
async def report_corrupt(
    job_id: Reference, asked: models.CorruptChunk, user: Caller, service: Served
) -> models.Verdict:
    """Reports a tile that is missing or fails its hash. If the service finds the same, it is recomputed."""
    placed = await locate_tiles(service, user.name, job_id, [asked.chunk])
    return await examine(service, placed[asked.chunk], asked.chunk)


async def first_reading(service: Service, user: str, job: JobRecord) -> bytes:
    """The fields that an `Outcome` adds to a done job's report, as JSON, each with a comma after it."""
    if job.plan.a.samples + job.plan.b.samples > FEW_SAMPLES:
        return b""
    table = await service.ledger.tables.get(user, job.id, FEW_SAMPLES * 4)
    if not (table and table.row_labels and manifests.has_few_ids(table)):
        return b""
    side = await labelled_side(service, table)
    return b'"manifest":%s,"chunks":{}},' % manifests.head(job.id, table, compact=True, labelled_side=side)


async def committed_so_far(service: Service, job: JobRecord, fewest: int) -> bytes:
    """The field that an `Outcome` adds to a running job's report, as JSON with a comma after it."""
    plan = job.plan
    if plan.reducer.kind != "table" or job.tiles_total > MOST_EARLY_TILES or job.tiles_committed < fewest:
        return b""
    outline = manifests.outline_of(
        job.id, plan, job.transposed, 4 * job.tiles_total * math.prod(plan.tile_shape)
    )
    tiles = await service.ledger.tables.committed(job.table_id) if job.tiles_committed else []
    return b'"committed":%s,' % Committed(outline=outline, tiles=tiles).model_dump_json().encode()


async def labelled_side(service: Service, table: TableRecord) -> str | None:
    """Returns "A" or "B" if only that cohort has marker labels. A regression's second has no markers."""
    if table.a == table.b or table.labels_are_lost or table.plan.reducer.kind == "regression":
        return None
    labelled = await service.ledger.cohorts.with_marker_labels(table.a, table.b)
    return None if len(labelled) != 1 else "A" if table.a in labelled else "B"


def prepare_for_manifest(service: Service, tiles: int) -> None:
    """A table of many tiles has many sample IDs."""
    service.offload.prepare(TILE_ENTRY_BYTES * tiles, manifests.head)


def _sliced(parts: Iterable[bytes]) -> Iterator[bytes]:
    return (part[at : at + MIB] for part in parts for at in range(0, len(part), MIB))


def _gzipped(parts: Iterable[bytes]) -> Iterator[bytes]:
    packer = isal_zlib.compressobj(1, wbits=31)
    yield from map(packer.compress, _sliced(parts))
    yield packer.flush()


def gzip_response(gzipped_json: bytes, request: Request) -> Response:
    """Sends it as it is to a caller that takes gzip."""
    if "gzip" in request.headers.get("accept-encoding", ""):
        return Response(gzipped_json, headers={"Content-Encoding": "gzip"}, media_type="application/json")
    return Response(gzip.decompress(gzipped_json), media_type="application/json")


async def find_table(
    service: Service, user: str, job_id: str, labels_bytes: int | None = None
) -> TableRecord:
    """With `labels_bytes`, the caller can do without the labels."""
    table = await service.ledger.tables.get(user, job_id, labels_bytes)
    if table is None:
        raise await _why_not(service, user, job_id, JUST_FINISHED)
    if table.labels_are_lost and labels_bytes is None:
        raise Refused(
            "not-found",
            f"the sample IDs of job {job_id} were lost with part of the ledger's disk; upload its genotypes "
            "and submit it again. Its values are sound, and Python can still read them by their row numbers",
        )
    return table


async def locate_tiles(
    service: Service, user: str, job_id: str, tiles: list[int], early: bool = False
) -> dict[int, StoredSegment]:
    placed = await service.ledger.tables.locate(user, job_id, tiles, early=early)
    if absent := [tile for tile in tiles if tile not in placed]:
        raise await _why_not(service, user, job_id, f"its manifest has no tile {absent[0]:,}")
    return placed


async def _why_not(service: Service, user: str, job_id: str, if_done: str) -> Refused:
    job = await service.ledger.jobs.get(user, job_id)
    if job is None:
        return not_found("job", job_id)
    why = if_done if job.state == "done" else f"it has no table, because it is {job.state}"
    return Refused("bad-input", f"job {job_id}: {why}")
