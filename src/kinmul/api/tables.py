"""Routes for reading finished tables. The chunks themselves come straight from the store."""

from fastapi import APIRouter

from kinmul import wire
from kinmul.api import labels
from kinmul.api.provenance import provenance
from kinmul.api.service import Caller, Reference, Served, Service, not_found
from kinmul.api.upkeep import examine
from kinmul.errors import Refused
from kinmul.ledger.tables import Placed, TableRecord
from kinmul.store import keys

router = APIRouter(prefix="/v1/jobs/{job_id}", tags=["tables"])


@router.get("/manifest")
async def get_manifest(job_id: Reference, user: Caller, service: Served) -> wire.Manifest:
    table = await service.ledger.tables.get(user.name, job_id)
    if table is None:
        raise await _why_not(service, user.name, job_id, "it has only just finished; ask again")
    return await service.aside(_manifest, job_id, table)


@router.post("/urls")
async def table_urls(job_id: Reference, asked: wire.Chunks, user: Caller, service: Served) -> wire.Urls:
    """Signed URLs to GET chunks from. Check each chunk against its digest in the manifest."""
    placed = await _place(service, user.name, job_id, asked.chunks)
    stored = [keys.table_chunk(chunk.table_id, chunk.digest) for chunk in placed]
    return wire.Urls(urls=await service.store.download_urls(stored, wire.URL_LIFE_S))


@router.post("/corrupt")
async def report_corrupt(
    job_id: Reference, asked: wire.CorruptChunk, user: Caller, service: Served
) -> wire.Verdict:
    """Reports a chunk that is missing or fails its hash. If the service finds the same, it is recomputed."""
    [placed] = await _place(service, user.name, job_id, [asked.chunk])
    return await examine(service, placed)


async def _place(service: Service, user: str, job_id: str, chunks: list[int]) -> list[Placed]:
    placed = await service.ledger.tables.place(user, job_id, chunks)
    if absent := [chunk for chunk in chunks if chunk not in placed]:
        raise await _why_not(service, user, job_id, f"its manifest has no chunk {absent[0]:,}")
    return [placed[chunk] for chunk in chunks]


async def _why_not(service: Service, user: str, job_id: str, if_done: str) -> Refused:
    job = await service.ledger.jobs.get(user, job_id)
    if job is None:
        return not_found("job", job_id)
    why = if_done if job.state == "done" else f"it has no table, because it is {job.state}"
    return Refused("bad-input", f"job {job_id}: {why}")


def _manifest(job_id: str, table: TableRecord) -> wire.Manifest:
    plan = table.plan
    rows, columns = labels.without_markers(table.row_labels), labels.without_markers(table.column_labels)
    return wire.Manifest(
        job=job_id,
        reducer=plan.reducer.kind,
        minimum=plan.reducer.minimum,
        within=plan.reducer.within,
        shape=(plan.a.samples, plan.b.samples),
        markers=plan.markers,
        chunk_shape=plan.chunk_shape,
        grid=plan.grid,
        symmetric=plan.symmetric,
        transposed=table.transposed,
        chunks=table.chunks,
        row_samples=rows.samples,
        row_families=rows.families,
        column_samples=columns.samples,
        column_families=columns.families,
        provenance=provenance(job_id, table, rows, columns),
    )
