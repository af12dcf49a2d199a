"""A result's description and warnings, made by the same classes that give them to Python and the command."""

from fastapi import APIRouter, Request, Response

from kinmul.analyses import storage
from kinmul.analyses.pc_relate import PAIRS_OF
from kinmul.client.job import open_held
from kinmul.client.tiles.held import NotHeld
from kinmul.config import MIB
from kinmul.coordinator import ids
from kinmul.coordinator.api.sparse import MOST_PAIRS_BYTES, with_all_tiles, work_bytes
from kinmul.coordinator.api.tables import find_table, labelled_side
from kinmul.coordinator.results.manifests import without_tiles
from kinmul.coordinator.service import Caller, Reference, Served
from kinmul.data import id_blocks
from kinmul.data.id_blocks import BlockedIds
from kinmul.ledger.records.tables import TableRecord
from kinmul.protocol import models

# A coordinator looks through the entries of a result only within these bounds on its own memory.
MOST_DENSE_BYTES = 64 * MIB  # as stored. Pairs and sparse matrices have `MOST_PAIRS_BYTES`
MOST_EXPANDED_BYTES = 128 * MIB
MOST_NAMED_SAMPLES = 2_000_000  # in a cohort whose IDs lie in blocks
TOO_LARGE = (
    "This result is too large for the service to look through, so there may be further warnings. "
    "`kinmul fetch` gives all of them."
)

router = APIRouter(prefix="/v1/jobs/{job_id}", tags=["tables"])


@router.get("/summary", response_model=models.Summary)
async def summary(job_id: Reference, user: Caller, service: Served, request: Request) -> Response:
    """Returns the description and the warnings that `kinmul fetch` gives for a result."""
    table = await find_table(service, user.name, job_id)
    side = await labelled_side(service, table)

    async def summarise(blocks: dict[str, BlockedIds], tiles: dict[int, bytes] | None) -> tuple[bool, bytes]:
        size = work_bytes(table, list((tiles or {}).values()))
        return await service.offload.run(user.name, size, _summary_json, job_id, table, side, blocks, tiles)

    is_complete, body = await summarise({}, None)  # for many results the manifest is enough

    async def look_through(tiles: dict[int, bytes]) -> bytes:
        if sum(map(storage.expanded_bytes, tiles.values())) > MOST_EXPANDED_BYTES:
            return body
        blocks = {}
        for each in set(ids.lists_of(table).values()):
            with_index = range(2 * id_blocks.block_count(each.samples))
            blocks[each.digest] = await ids.load(service.ledger.id_blocks, each, with_index)
        return (await summarise(blocks, tiles))[1]

    if not is_complete and _may_be_read(table):
        body = await with_all_tiles(service, job_id, table, request, look_through)
    return Response(body, media_type="application/json")


def _may_be_read(table: TableRecord) -> bool:
    is_sparse = table.plan.reducer.kind in PAIRS_OF or table.plan.reducer.minimum is not None
    has_few_ids = all(each.samples <= MOST_NAMED_SAMPLES for each in ids.lists_of(table).values())
    return has_few_ids and table.size_bytes <= (MOST_PAIRS_BYTES if is_sparse else MOST_DENSE_BYTES)


def _summary_json(
    job_id: str,
    table: TableRecord,
    side: str | None,
    blocks: dict[str, BlockedIds],
    tiles: dict[int, bytes] | None,
) -> tuple[bool, bytes]:
    """Returns whether the summary has all warnings, and its JSON."""
    result = open_held(without_tiles(job_id, table, side), blocks, tiles)
    try:
        is_complete, warnings = True, result.warnings()
    except NotHeld:
        is_complete, warnings = False, [*result._warnings_of_inputs(), TOO_LARGE]
    try:
        notes = result._notes()
    except NotHeld:
        notes = None
    made = models.Summary(
        description=result.describe(), warnings=warnings, is_complete=is_complete, notes=notes
    )
    return is_complete, made.model_dump_json().encode()
