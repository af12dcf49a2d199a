"""Routes for the sample IDs of large cohorts, which travel in blocks. `protocol/ids.py` has their bodies."""

import base64

from fastapi import APIRouter

from kinmul.coordinator import ids
from kinmul.coordinator.api.cohorts import find_upload, read_cohort
from kinmul.coordinator.api.tables import find_table
from kinmul.coordinator.service import Caller, Reference, Served, Service
from kinmul.data import id_blocks
from kinmul.protocol.ids import Blocks, SentBlocks, Side, WantedBlocks

router = APIRouter(prefix="/v1", tags=["cohorts"])


@router.post("/uploads/{upload_id}/ids", status_code=204)
async def send_id_blocks(upload_id: Reference, sent: SentBlocks, user: Caller, service: Served) -> None:
    """Stores blocks of sample IDs with an upload. The Python client does so above 65,536 samples."""
    upload = await find_upload(service, user.name, upload_id)
    if upload.samples > id_blocks.MOST_SAMPLES:
        raise id_blocks.too_many(upload.samples)
    size = len(sent.blocks) * id_blocks.LARGEST_TEXT
    blocks = await service.offload.run(user.name, size, ids.checked, sent, upload.samples)
    await service.ledger.id_blocks.add(user.name, upload.id, sent.digest, blocks)


@router.post("/cohorts/{reference}/ids")
async def cohorts_id_blocks(
    reference: Reference, asked: WantedBlocks, user: Caller, service: Served
) -> Blocks:
    """Returns some blocks of a large cohort's sample IDs. Its `labels` have them all, as plain lists."""
    return await _blocks(service, ids.of_cohort(await read_cohort(service, user.name, reference)), asked)


@router.post("/jobs/{job_id}/ids")
async def tables_id_blocks(
    job_id: Reference, asked: WantedBlocks, user: Caller, service: Served, side: Side = "row"
) -> Blocks:
    """Returns some blocks of the IDs of a result's rows or columns. Its manifest has them all."""
    return await _blocks(service, ids.of_table(await find_table(service, user.name, job_id, 0), side), asked)


async def _blocks(service: Service, stored: ids.Stored, asked: WantedBlocks) -> Blocks:
    found = await ids.fetch(service.ledger.id_blocks, stored, asked.blocks)
    return Blocks(blocks=[base64.b64encode(found[number]).decode() for number in asked.blocks])
