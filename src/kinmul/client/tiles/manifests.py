"""Fetches a result's manifest, or as little of it as a read needs, and checks it."""

import math
from typing import Any, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.pc_relate import PAIRS_OF
from kinmul.client.records import Provenance
from kinmul.client.transport.service import FAULTY_COORDINATOR, ServiceConnection
from kinmul.data import chunks
from kinmul.errors import Corrupt
from kinmul.protocol import label_digests, models

READS = 3  # tries at what arrives damaged
LACKS_TILES = "does not list the tiles of its table"


def fetch_outline(
    service: ServiceConnection, job_id: str, timeout_s: float = math.inf, given: models.Manifest | None = None
) -> models.Manifest:
    """Without the tiles, and without the sample IDs if they are many. So its size is not the table's.

    One that was `given` with the job's report is taken, unless it has a fault.
    """
    if given and not (_fault_of_outline(given := given.expanded()) or _fault_of_ids(given)):
        return given
    return _fetch(service, job_id, timeout_s, omit_tiles=True, omit_many_ids=True)


def fetch_labelled(service: ServiceConnection, job_id: str) -> models.Manifest:
    return _fetch(service, job_id, omit_tiles=True)


def fetch_whole(service: ServiceConnection, job_id: str) -> models.Manifest:
    return _fetch(service, job_id, omit_empty=True)


def faulty(job_id: str, fault: str) -> Corrupt:
    return Corrupt(f"the manifest of job {job_id} {fault}; {FAULTY_COORDINATOR}")


def tile_count(outline: models.Outline) -> int:
    down, across = outline.grid
    return down * (down + 1) // 2 if outline.symmetric else down * across


def stored_tiles(outline: models.Outline) -> NDArray[np.intp]:
    """The numbers of all tiles that are stored, in order."""
    stored = np.ones(outline.grid, bool)
    return np.flatnonzero(np.triu(stored) if outline.symmetric else stored)


def may_have_empty_tiles(outline: models.Outline) -> bool:
    return outline.minimum is not None or outline.reducer in PAIRS_OF


def _fetch(
    service: ServiceConnection, job_id: str, timeout_s: float = math.inf, **omitted: bool
) -> models.Manifest:
    path, query = f"/jobs/{job_id}/manifest", {"compact": True, "omit_id_blocks": True, **omitted}
    for _ in range(READS):
        manifest = service.call(
            models.Manifest, "GET", path, query=query, work_s=1, timeout_s=timeout_s
        ).expanded()
        fault = _fault_of_outline(manifest)
        if not (manifest.ids_omitted and "omit_many_ids" in omitted):
            fault = fault or _fault_of_ids(manifest)
        if "omit_tiles" not in omitted:
            fault = fault or _fault_of_tiles(manifest)
        if not fault:
            return manifest
    raise faulty(job_id, fault or "")


def _fault_of_outline(manifest: models.Manifest) -> str | None:
    """One coordinator has put it together, from parts that the ledger keeps apart."""
    inputs = cast(Provenance, manifest.provenance)["inputs"][:: -1 if manifest.transposed else 1]
    if [(each["samples"], each["markers"]) for each in inputs] != [
        (n, manifest.markers) for n in manifest.shape
    ]:
        return "has another shape than its cohorts"
    plan = cast(dict[str, dict[str, str]], manifest.provenance["plan"])
    if [each["digest"] for each in inputs] != [plan[side]["digest"] for side in "ab"]:
        return "does not have its cohorts in the order of its table"
    bands = tuple(-(-size // step) for size, step in zip(manifest.shape, manifest.chunk_shape, strict=True))
    symmetric = cast(dict[str, bool], plan).get("symmetric", False)
    if (manifest.grid, manifest.symmetric) != (bands, symmetric):
        return LACKS_TILES
    return _fault_of_plan(manifest)


def _fault_of_plan(manifest: models.Manifest) -> str | None:
    """The plan says what the tiles mean: the method, the minimum, the training set and the new samples."""
    plan = dict(cast(dict[str, Any], manifest.provenance["plan"]))
    if plan.pop("digest", None) != chunks.digest(msgspec.json.encode(plan)):
        return "has a plan that fails its hash"
    if (manifest.reducer, manifest.minimum) != (plan["reducer"]["kind"], plan["reducer"]["minimum"]):
        return "has another method or minimum than its plan"
    return None


def _fault_of_ids(manifest: models.Manifest) -> str | None:
    for field, samples, families, digest in (
        ("row_samples", manifest.row_samples, manifest.row_families, manifest.row_digest),
        ("column_samples", manifest.column_samples, manifest.column_families, manifest.column_digest),
    ):
        # Each block is checked when it comes.
        if digest and field not in manifest.in_blocks and label_digests.of_ids(samples, families) != digest:
            return "has other sample IDs than were uploaded"
    return None


def _fault_of_tiles(manifest: models.Manifest) -> str | None:
    if manifest.empty_chunks and not may_have_empty_tiles(manifest):
        return "calls tiles of a dense table empty"
    down, across = manifest.grid
    rows, columns = np.divmod(np.fromiter(manifest.chunks, np.int64), across)
    placed = ((rows >= 0) & (rows < down) & (columns >= rows * manifest.symmetric)).all()
    return None if placed and len(rows) + manifest.empty_chunks == tile_count(manifest) else LACKS_TILES
