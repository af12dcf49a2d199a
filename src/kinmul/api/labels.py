"""A cohort's labels: checked and packed for the ledger, and compared before two cohorts are multiplied."""

import zlib
from itertools import repeat
from typing import Any

import msgspec
from pydantic_core import PydanticSerializationError

from kinmul import wire
from kinmul.config import MIB
from kinmul.errors import Refused
from kinmul.genotypes.chunks import digest
from kinmul.genotypes.labels import UNKNOWN_ALLELE, Marker, marker_differences
from kinmul.ledger.cohorts import PackedLabels

NOTES_BYTES = MIB  # of the alignment report and the file names, which every manifest repeats

# What stands in for a list that one of two cohorts lacks, in the order of `Marker`'s fields.
_BLANKS = {
    "names": ".",
    "chromosomes": "",
    "positions": 0,
    "counted": UNKNOWN_ALLELE,
    "other": UNKNOWN_ALLELE,
}


def pack(labels: wire.Labels, samples: int, markers: int) -> PackedLabels:
    _check_lengths({"samples": labels.samples, "families": labels.families}, samples, "samples")
    _check_lengths(dict(labels.markers), markers, "markers")
    try:
        of_samples = labels.model_dump_json(exclude={"markers"}).encode()
        of_markers = labels.markers.model_dump_json().encode()
        notes = len(labels.model_dump_json(include={"alignment", "sources"}))
    except PydanticSerializationError:
        raise Refused("bad-input", "the labels hold broken Unicode, or are nested too deeply") from None
    if notes > NOTES_BYTES or _depth(labels.alignment) > 16:
        raise Refused(
            "bad-input", f"the alignment report and sources must fit {NOTES_BYTES:,} bytes and 16 levels"
        )
    digests = {"samples": digest(msgspec.json.encode([labels.samples, labels.families]))}
    if labels.markers != wire.Markers():
        digests["markers"] = digest(of_markers)
    return PackedLabels(digests, zlib.compress(of_samples, 1), zlib.compress(of_markers, 1))


def without_markers(sample_labels: bytes) -> wire.Labels:
    return wire.Labels.model_validate_json(zlib.decompress(sample_labels))


def unpack(packed: PackedLabels) -> wire.Labels:
    return without_markers(packed.sample_labels).model_copy(update={"markers": _markers(packed)})


def differences(a: PackedLabels, b: PackedLabels) -> str | None:
    """Why the markers do not match, judged by the lists that both cohorts have."""
    sides = dict(_markers(a)), dict(_markers(b))
    shared = {name for name in _BLANKS if all(side[name] is not None for side in sides)}
    if not shared:
        return None
    columns = (
        [side[name] if name in shared else repeat(_BLANKS[name]) for name in _BLANKS] for side in sides
    )
    return marker_differences(*(map(Marker, *side) for side in columns))  # type: ignore[arg-type]


def _markers(packed: PackedLabels) -> wire.Markers:
    return wire.Markers.model_validate_json(zlib.decompress(packed.marker_labels))


def _check_lengths(lists: dict[str, list[Any] | None], count: int, what: str) -> None:
    for name, entries in lists.items():
        if entries is not None and len(entries) != count:
            raise Refused("bad-input", f"the cohort has {count:,} {what}, but {len(entries):,} in {name!r}")


def _depth(value: object) -> int:
    if isinstance(value, dict):
        value = list(value.values())
    return 1 + max(map(_depth, value), default=0) if isinstance(value, list) else 0
