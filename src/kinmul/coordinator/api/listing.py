"""Turns a sparse answer's tiles into JSON or text, by the client's own code. `Offload` runs it."""

import gzip
import io
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import grm, kinship, storage
from kinmul.analyses.interface import Kind
from kinmul.analyses.pc_relate import PAIRS_OF
from kinmul.client.export import kin0
from kinmul.client.results.grm import sparse_text
from kinmul.client.results.pairs import poorly_called
from kinmul.client.tiles import records
from kinmul.client.tiles.stored import Described
from kinmul.coordinator.results.manifests import without_tiles
from kinmul.data import id_blocks
from kinmul.data.id_blocks import BlockedIds
from kinmul.data.labels import SourceLabels
from kinmul.errors import Refused
from kinmul.ledger.records.tables import TableRecord
from kinmul.protocol import models

SORTED_PAIRS = 1 << 18  # at a time, beside the closest so far
MOST_TEXT_BYTES = 500_000_000  # as much as a browser keeps


def named_blocks(table: TableRecord, tiles: list[bytes]) -> dict[str | None, list[int]]:
    """The blocks of IDs that a kinship job's tiles refer to, by the digest of their cohort's IDs."""
    named = defaultdict[str | None, set[int]](set)
    for pairs, calls in _records(
        tiles, table.plan.reducer.kind, within=table.plan.reducer.within, turned=table.transposed
    ):
        for side, (field, digest) in enumerate((("row", table.row_digest), ("column", table.column_digest))):
            rows = np.concatenate([pairs[field], calls["sample"][calls["side"] == side]])
            named[digest].update(id_blocks.blocks_of(rows))
    return {digest: sorted(numbers) for digest, numbers in named.items()}


def pairs_json(
    job_id: str,
    table: TableRecord,
    named: dict[str, BlockedIds],
    tiles: list[bytes],
    limit: int,
    sample: str | None,
) -> bytes:
    result = Described(without_tiles(job_id, table), named)
    return closest_pairs(result, tiles, limit, sample).model_dump_json().encode()


def closest_pairs(
    result: Described, tiles: list[bytes], limit: int, sample: str | None
) -> models.RelatedPairs:
    """The closest pairs, of the sample with this IID or of all, and the numbers of all such pairs."""
    manifest, (first, second) = result.outline, result.ids
    degrees, calls = Counter[str](), []

    def wanted() -> Iterator[NDArray[np.void]]:
        for pairs, listed in _records(
            tiles, manifest.reducer, within=manifest.within, turned=manifest.transposed
        ):
            calls.append(listed)
            for at in range(0, len(pairs), SORTED_PAIRS):
                some = pairs[at : at + SORTED_PAIRS]
                if sample is not None:
                    some = some[_are(sample, first, some["row"]) | _are(sample, second, some["column"])]
                degrees.update(kinship.degrees(some))
                yield some

    closest = _closest(wanted(), limit)
    values = zip(
        closest.tolist(), kinship.coefficients(closest).tolist(), kinship.degrees(closest), strict=True
    )
    listed = [
        models.RelatedPair(
            fid1=first.families[row] if first.families else None,
            iid1=first.iid(row),
            fid2=second.families[column] if second.families else None,
            iid2=second.iid(column),
            nsnp=nsnp,
            hethet=hethet,
            ibs0=ibs0,
            kinship=value,
            degree=degree,
        )
        for (row, column, nsnp, hethet, ibs0, *_), value, degree in values
    ]
    poor = poorly_called(result, calls, manifest.minimum)
    return models.RelatedPairs(total=degrees.total(), pairs=listed, degrees=degrees, poorly_called=poor)


def _are(sample: str, ids: SourceLabels, rows: NDArray[np.int32]) -> NDArray[np.bool_]:
    return np.isin(rows, [row for row in np.unique(rows).tolist() if ids.iid(row) == sample])


def gzipped_text(job_id: str, table: TableRecord, named: dict[str, BlockedIds], tiles: list[bytes]) -> bytes:
    zipped = io.BytesIO()
    with gzip.GzipFile(fileobj=zipped, mode="wb", compresslevel=1) as file:
        for part in _text(Described(without_tiles(job_id, table), named), tiles):
            file.write(part)
            if file.tell() > MOST_TEXT_BYTES:
                raise too_long(job_id)
    return zipped.getvalue()


def too_long(job_id: str) -> Refused:
    return Refused(
        "bad-input",
        f"the service writes files of up to two million lines and {MOST_TEXT_BYTES:,} bytes, and that of job "
        f"{job_id} is longer; download it with `kinmul fetch`",
    )


def _text(result: Described, tiles: list[bytes]) -> Iterator[bytes]:
    manifest = result.outline
    if manifest.reducer in PAIRS_OF:
        pairs = (
            some
            for some, _ in _records(
                tiles, manifest.reducer, within=manifest.within, turned=manifest.transposed
            )
        )
        return (part for _, part in kin0.text(result, pairs))
    found = np.concatenate([storage.expand_records(tile, grm.RELATIONSHIP) for tile in tiles])
    return sparse_text([records.in_order(found)])


def _records(
    tiles: list[bytes], kind: Kind, *, within: bool, turned: bool
) -> Iterator[tuple[NDArray[np.void], NDArray[np.void]]]:
    """The PAIR and CALLS records of many tiles at a time."""
    for part in records.parts(tiles):
        yield kinship.as_asked(
            *records.lists(part, PAIRS_OF[kind], kinship.CALLS), within=within, turned=turned
        )


def _closest(parts: Iterable[NDArray[np.void]], limit: int) -> NDArray[np.void]:
    """The closest pairs, found without holding all. A tile of equal samples expands 200-fold."""

    def best(held: list[NDArray[np.void]]) -> NDArray[np.void]:
        pairs = np.concatenate(held or [np.empty(0, kinship.PAIR)])
        return pairs[np.lexsort((pairs["column"], pairs["row"], -kinship.coefficients(pairs)))[:limit]]

    kept, unsorted = list[NDArray[np.void]](), 0
    for some in parts:
        kept.append(some)
        if (unsorted := unsorted + len(some)) >= SORTED_PAIRS:
            kept, unsorted = [best(kept)], 0
    return best(kept)
