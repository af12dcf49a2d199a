"""Turns a sparse answer's tiles into JSON or text, by the client's own code. `Offload` runs it."""

import gzip
import io
from collections import Counter
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import grm, kinship, storage
from kinmul.client.export import kin0
from kinmul.client.results.grm import sparse_text
from kinmul.client.results.pairs import poorly_called
from kinmul.client.tiles.stored import Described
from kinmul.coordinator.results.manifests import without_tiles
from kinmul.errors import Refused
from kinmul.ledger.records.tables import TableRecord
from kinmul.protocol import models

SORTED_PAIRS = 1 << 18  # at a time, beside the closest so far
MOST_TEXT_BYTES = 500_000_000  # as much as a browser keeps


def pairs_json(job_id: str, table: TableRecord, tiles: list[bytes], limit: int, sample: str | None) -> bytes:
    return (
        closest_pairs(Described(without_tiles(job_id, table)), tiles, limit, sample)
        .model_dump_json()
        .encode()
    )


def closest_pairs(
    result: Described, tiles: list[bytes], limit: int, sample: str | None
) -> models.RelatedPairs:
    """The closest pairs, of the sample with this IID or of all, and the numbers of all such pairs."""
    manifest, sides = (
        result.labelled,
        zip((result.row_samples, result.column_samples), result.shape, strict=True),
    )
    first, second = (ids or list(map(str, range(count))) for ids, count in sides)
    rows, columns = (np.array([sample in (None, each) for each in ids]) for ids in (first, second))
    degrees, calls = Counter[str](), []

    def wanted() -> Iterator[NDArray[np.void]]:
        for tile in tiles:
            pairs, listed = kinship.expand(tile, within=manifest.within, turned=manifest.transposed)
            calls.append(listed)
            for at in range(0, len(pairs), SORTED_PAIRS):
                some = pairs[at : at + SORTED_PAIRS]
                some = some[rows[some["row"]] | columns[some["column"]]]
                degrees.update(kinship.degrees(some))
                yield some

    closest = _closest(wanted(), limit)
    values = zip(
        closest.tolist(), kinship.coefficients(closest).tolist(), kinship.degrees(closest), strict=True
    )
    listed = [
        models.RelatedPair(
            fid1=manifest.row_families[row] if manifest.row_families else None,
            iid1=first[row],
            fid2=manifest.column_families[column] if manifest.column_families else None,
            iid2=second[column],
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


def gzipped_text(job_id: str, table: TableRecord, tiles: list[bytes]) -> bytes:
    zipped = io.BytesIO()
    with gzip.GzipFile(fileobj=zipped, mode="wb", compresslevel=1) as file:
        for part in _text(Described(without_tiles(job_id, table)), tiles):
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
    manifest = result.labelled
    if manifest.reducer == "kinship":
        pairs = (
            kinship.expand(tile, within=manifest.within, turned=manifest.transposed)[0] for tile in tiles
        )
        return (part for _, part in kin0.text(result, pairs))
    records = np.concatenate([storage.expand_records(tile, grm.RELATIONSHIP) for tile in tiles])
    return sparse_text([records[np.lexsort((records["column"], records["row"]))]])


def _closest(parts: Iterable[NDArray[np.void]], limit: int) -> NDArray[np.void]:
    """The closest pairs, found without holding all. A tile of equal samples expands 200-fold."""

    def best(held: list[NDArray[np.void]]) -> NDArray[np.void]:
        pairs = np.concatenate(held)
        return pairs[np.lexsort((pairs["column"], pairs["row"], -kinship.coefficients(pairs)))[:limit]]

    kept, unsorted = [np.empty(0, kinship.PAIR)], 0
    for some in parts:
        kept.append(some)
        if (unsorted := unsorted + len(some)) >= SORTED_PAIRS:
            kept, unsorted = [best(kept)], 0
    return best(kept)
