"""Writes a table's manifest as JSON, without holding a Python object for each sample or tile."""

import zlib
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.coordinator.ids import lists_of
from kinmul.coordinator.results.provenance import provenance
from kinmul.data.labels import SPREAD
from kinmul.ledger.records.tables import TableRecord
from kinmul.planning.plan import Plan
from kinmul.protocol import models
from kinmul.protocol.segments import EMPTY_TILE_DIGEST

FEW_IDS_BYTES = 2 << 20  # of JSON. So many take a few milliseconds
_TILES_AT_ONCE = 8192
_NULL = msgspec.Raw(b"null")
_EMPTY = np.void(bytes.fromhex(EMPTY_TILE_DIGEST))


class _Labels(msgspec.Struct):
    samples: msgspec.Raw = _NULL
    families: msgspec.Raw = _NULL
    alignment: dict[str, object] | None = None
    sources: list[str] = []
    steps: list[dict[str, object]] = []

    @property
    def notes(self) -> models.Labels:
        return models.Labels.model_validate(
            {"alignment": self.alignment, "sources": self.sources, "steps": self.steps}
        )


def notes_of(packed_labels: bytes) -> models.Labels:
    """Returns how a cohort was prepared, without its sample IDs."""
    return msgspec.json.decode(zlib.decompress(packed_labels), type=_Labels).notes


def has_few_ids(table: TableRecord) -> bool:
    sides = filter(None, {table.row_labels, table.column_labels})
    return all(len(zlib.decompressobj().decompress(each, FEW_IDS_BYTES)) < FEW_IDS_BYTES for each in sides)


def outline_of(job_id: str, plan: Plan, transposed: bool, size_bytes: int) -> models.Outline:
    return models.Outline(
        job=job_id,
        reducer=plan.reducer.kind,
        minimum=plan.reducer.minimum,
        within=plan.reducer.within,
        shape=(plan.a.samples, plan.b.samples),
        markers=plan.markers,
        chunk_shape=plan.tile_shape,
        grid=plan.grid,
        symmetric=plan.symmetric,
        transposed=transposed,
        size_bytes=size_bytes,
    )


def head(
    job_id: str,
    table: TableRecord,
    compact: bool = False,
    blocks_follow: bool = False,
    labelled_side: str | None = None,
) -> bytes:
    """All fields but those of `tail`. The object is left open.

    Lists of IDs that lie in blocks are null and named in `in_blocks`, unless the caller lets them follow.
    """
    packed = table.row_labels, table.column_labels
    read = {
        each: msgspec.json.decode(zlib.decompress(each), type=_Labels)
        for each in {*packed, table.model_labels}
        if each
    }
    rows, columns = (read[each] if each else _Labels() for each in packed)
    model = read[table.model_labels] if table.model_labels else _Labels()
    ids = {
        "row_samples": rows.samples,
        "row_families": rows.families,
        "column_samples": columns.samples,
        "column_families": columns.families,
    }
    apart = lists_of(table)
    ids = {field: raw for field, raw in ids.items() if field not in apart}
    firsts = {field: next(first for first in ids if ids[first] == ids[field]) for field in ids if compact}
    same_as = {field: first for field, first in firsts.items() if field != first and ids[field] != _NULL}
    outline = outline_of(job_id, table.plan, table.transposed, table.size_bytes)
    rest: dict[str, object] = {
        "row_digest": table.row_digest,
        "column_digest": table.column_digest,
        "provenance": provenance(job_id, table, rows.notes, columns.notes, model.notes),
        "same_as": same_as,
        "ids_omitted": not all(packed),
    }
    if labelled_side and not any(step["step"] == SPREAD for side in (rows, columns) for step in side.steps):
        rest["labelled_side"] = labelled_side  # a lookup's samples lose their labels only once aligned
    if apart and not blocks_follow:
        rest |= {**dict.fromkeys(apart), "in_blocks": list(apart)}
    return msgspec.json.encode(outline.model_dump() | ids | dict.fromkeys(same_as) | rest)[:-1]


def tail(pages: Sequence[NDArray[np.void]], omit_empty: bool = False) -> Iterator[bytes]:
    """The tiles, in order, and the object's end. `pages` are those of `Tables.digests`."""
    tiles = np.concatenate(pages) if pages else np.empty(0, [("tile", "<u4"), ("digest", "V32")])
    order = np.argsort(tiles["tile"])
    if omit_empty:
        order = order[(tiles["digest"] != _EMPTY)[order]]
    yield b',"empty_chunks":%d,"chunks":{' % (len(tiles) - len(order))
    for start in range(0, len(order), _TILES_AT_ONCE):
        some = tiles[["tile", "digest"]][order[start : start + _TILES_AT_ONCE]].tolist()
        yield b"," * bool(start) + msgspec.json.encode({tile: digest.hex() for tile, digest in some})[1:-1]
    yield b"}}"


def without_tiles(job_id: str, table: TableRecord, labelled_side: str | None = None) -> models.Manifest:
    return models.Manifest.model_validate_json(
        b"".join([head(job_id, table, labelled_side=labelled_side), *tail([])])
    )
