"""A cohort's labels: checked and packed for the ledger, and compared before two cohorts are multiplied."""

import zlib
from collections.abc import Iterator, Mapping, Sized
from itertools import repeat
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace
from pydantic_core import PydanticSerializationError

from kinmul.config import MIB
from kinmul.coordinator import ids
from kinmul.coordinator.offload import INLINE_BYTES
from kinmul.data import species
from kinmul.data.labels import (
    COUNTS_FIRST,
    UNKNOWN_ALLELE,
    Marker,
    Step,
    are_a_frames,
    comparable,
    counts_first,
    is_autosome,
    marker_differences,
    recorded_autosomes,
    refuse_control_characters,
)
from kinmul.errors import Refused
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.protocol import label_digests, label_limits, models

_NOTES = {"alignment", "sources", "steps"}
NOTES_BYTES = MIB  # of the alignment report and the file names, which every manifest repeats

# What stands in for a list that one of two cohorts lacks, in the order of `Marker`'s fields.
_BLANKS = {
    "names": ".",
    "chromosomes": "",
    "positions": 0,
    "counted": UNKNOWN_ALLELE,
    "other": UNKNOWN_ALLELE,
}


class _Notes(msgspec.Struct):
    steps: list[dict[str, Any]] = []


class _Places(msgspec.Struct):
    chromosomes: list[str] | None = None
    positions: list[int] | None = None


class PackedMarkers(NamedTuple):
    digests: dict[str, str]  # empty if the cohort has no marker labels
    packed: bytes
    names_alleles: bool


def pack_markers(markers: models.Markers, count: int) -> PackedMarkers:
    _check_lengths(dict(markers), count, "markers")
    refuse_control_characters(*(entries for name, entries in markers if name != "positions"))
    text = label_digests.quick_json(markers)
    packed = zlib.compress(text, label_limits.LEVEL)
    return PackedMarkers(label_digests.of_markers(markers, text), packed, any(markers.counted or ()))


def pack(
    labels: models.Labels, samples: int, markers: int, known: PackedMarkers | None = None
) -> PackedLabels:
    """Markers that are `known` stand in for those of `labels`."""
    of_markers = known or pack_markers(labels.markers, markers)
    of_each_sample = {"samples": labels.samples, "families": labels.families, "pedigree": labels.pedigree}
    _check_lengths(of_each_sample, samples, "samples")
    refuse_control_characters(labels.samples, labels.families)
    of_samples, notes = _as_json(labels, exclude={"markers"}), _as_json(labels, include=_NOTES)
    if len(notes) > NOTES_BYTES or _depth(labels.alignment) > 16:
        raise notes_too_large()
    digests = label_digests.of_samples(labels) | of_markers.digests
    packed = zlib.compress(of_samples, label_limits.LEVEL)
    return _within_limit(PackedLabels(digests, packed, of_markers.packed, of_markers.names_alleles))


def with_markers_of(other: PackedLabels, own: PackedLabels) -> PackedLabels:
    """Gives labels that have no markers those of another cohort."""
    digests = {kind: digest for kind, digest in other.label_digests.items() if kind == "markers"}
    return _within_limit(
        replace(other, label_digests=own.label_digests | digests, sample_labels=own.sample_labels)
    )


def _within_limit(packed: PackedLabels) -> PackedLabels:
    size = len(packed.sample_labels) + len(packed.marker_labels)
    label_limits.refuse_above(label_limits.PACKED_BYTES, size, "compressed")
    return packed


def with_ids_in_blocks(packed: PackedLabels, digest: str, families: bool) -> PackedLabels:
    """From labels that have no sample IDs."""
    text = ids.marked(zlib.decompress(packed.sample_labels), families=families)
    digests = packed.label_digests | {"samples": digest}
    return replace(packed, label_digests=digests, sample_labels=zlib.compress(text, label_limits.LEVEL))


def _as_json(part: models.Labels, **chosen: Any) -> bytes:
    try:
        return part.model_dump_json(**chosen).encode()
    except PydanticSerializationError:
        raise Refused("bad-input", "the labels hold broken Unicode, or are nested too deeply") from None


def notes_too_large() -> Refused:
    return Refused(
        "bad-input", f"the alignment report, sources and steps must fit {NOTES_BYTES:,} bytes and 16 levels"
    )


def json_bytes(*compressed: bytes) -> int:
    """The size of packed labels as JSON, counted only as far as `Offload` needs to know."""
    return sum(len(zlib.decompressobj().decompress(each, INLINE_BYTES + 1)) for each in compressed)


def as_json(packed: PackedLabels, omit_ids: bool = False) -> bytes:
    """Joins the two parts as text, so that no ID becomes an object. Lists that lie in blocks are left out."""
    fields = msgspec.json.decode(zlib.decompress(packed.sample_labels), type=dict[str, msgspec.Raw])
    fields = {name: value for name, value in fields.items() if name in _NOTES or not omit_ids}
    markers = msgspec.Raw(zlib.decompress(packed.marker_labels) if packed.marker_labels else b"{}")
    blank = models.Labels().model_dump()  # for the fields that the first versions did not store
    apart, whole = ids.in_blocks(packed.sample_labels), blank | fields | {"markers": markers}
    return msgspec.json.encode({name: value for name, value in whole.items() if name not in apart})


def differences(a: PackedLabels, b: PackedLabels) -> str | None:
    """Why the markers do not match, judged by the lists that both cohorts have."""
    sides = dict(_markers(a)), dict(_markers(b))
    shared = {name for name in _BLANKS if all(side[name] is not None for side in sides)}
    if all(any(side["counted"] or ()) or any(side["other"] or ()) for side in sides):
        shared |= {"counted", "other"}  # what one counts may be the other's other allele
    if not shared:
        return None

    def markers(side: dict[str, Any]) -> Iterator[Marker]:
        blanks = _BLANKS | ({"counted": ""} if is_frame(side) else {})
        return map(Marker, *((name in shared and side[name]) or repeat(blanks[name]) for name in blanks))

    def is_frame(side: dict[str, Any]) -> bool:
        return "other" in shared and are_a_frames(side["counted"], side["other"])

    left, right = map(markers, sides)
    steps = _steps(a), _steps(b)
    autosomes = recorded_autosomes(steps[0] + steps[1])
    if any(map(is_frame, sides)):
        lists = list(left), list(right)
        known = any(map(counts_first, lists, steps))
        return marker_differences(*comparable(*lists, order_is_known=known), autosomes=autosomes)
    return marker_differences(left, right, autosomes=autosomes)


def not_autosomal(packed: PackedLabels) -> int:
    """How many markers lie on X, Y or MT. Refuses a cohort in which 23, 24 or 26 may be autosomes."""
    markers = msgspec.json.decode(zlib.decompress(packed.marker_labels), type=_Places)
    species.refuse_unnamed_contigs("the cohort", steps := _steps(packed))
    census, declared = species.Census(), recorded_autosomes(steps)
    census.add(zip(markers.chromosomes or (), markers.positions or repeat(0), strict=False))
    if not declared and species.NUMBERED & census.counts.keys():
        census.require_human("the cohort")
    return sum(count for name, count in census.counts.items() if not is_autosome(name, declared))


def declared_species(packed: PackedLabels) -> species.Declaration | None:
    """What the cohort's files said about its species, if anything."""
    return species.recorded(_steps(packed))


def says_what_it_counts(packed: PackedLabels) -> bool:
    """Whether its labels say which allele of each marker is counted."""
    return any(_markers(packed).counted or ()) or any(step.step == COUNTS_FIRST for step in _steps(packed))


def _steps(packed: PackedLabels) -> list[Step]:
    """Skips the IDs, which may be millions."""
    return [
        Step(**step) for step in msgspec.json.decode(zlib.decompress(packed.sample_labels), type=_Notes).steps
    ]


def _markers(packed: PackedLabels) -> models.Markers:
    return models.Markers.model_validate_json(zlib.decompress(packed.marker_labels))


def _check_lengths(lists: Mapping[str, Sized | None], count: int, what: str) -> None:
    for name, entries in lists.items():
        if entries is not None and len(entries) != count:
            raise Refused("bad-input", f"the cohort has {count:,} {what}, but {len(entries):,} in {name!r}")


def _depth(value: object) -> int:
    if isinstance(value, dict):
        value = list(value.values())
    return 1 + max(map(_depth, value), default=0) if isinstance(value, list) else 0
