"""Reading the request that completes an upload. It is the only large one, since it carries the labels."""

from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import msgspec
from pydantic import ValidationError

from kinmul.coordinator.cohorts import labels
from kinmul.data.chunks import chunk_count
from kinmul.errors import Refused
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.protocol import models

REMEMBERED_BYTES = 16 << 20  # of a list of markers, as JSON


@dataclass(frozen=True)
class CheckedCompletion:
    digests: list[str]
    labels: PackedLabels
    name: str | None
    shared: bool
    earlier: str | None
    source: str | None
    namings: int | None
    allow_duplicate_ids: bool = False
    ids: str | None = None  # the digest of sample IDs that were sent in blocks
    choice: bytes = b""
    markers_of: str | None = None  # the cohort that has its marker labels, if they were not sent
    steps: tuple[str, ...] = ()  # the names of those in its labels


# These mirror `models.Completion`. Pydantic parses a whole document before it validates any of it, so 120 MB
# of empty lists take gigabytes. msgspec stops at the first value of a wrong type, and skips the notes.
class _Markers(msgspec.Struct, forbid_unknown_fields=True):
    names: list[str] | None = None
    chromosomes: list[str] | None = None
    positions: list[int] | None = None
    counted: list[str] | None = None
    other: list[str] | None = None


class _Labels(msgspec.Struct, forbid_unknown_fields=True):
    samples: list[str] | None = None
    families: list[str] | None = None
    pedigree: str | None = None
    markers: msgspec.Raw = msgspec.field(default_factory=lambda: msgspec.Raw(b"{}"))
    alignment: msgspec.Raw = msgspec.field(default_factory=lambda: msgspec.Raw(b"null"))
    sources: list[str] = []
    steps: msgspec.Raw = msgspec.field(default_factory=lambda: msgspec.Raw(b"[]"))


class _Outline(msgspec.Struct, forbid_unknown_fields=True):
    digests: list[str]
    labels: _Labels = msgspec.field(default_factory=_Labels)
    ids: str | None = None
    markers_of: str | None = None
    name: str | None = None
    shared: bool = False
    earlier: str | None = None
    namings: int | None = None
    choice: str = ""
    allow_duplicate_ids: bool = False


def read(body: bytes, samples: int, markers: int, user: str = "", seam_rows: int = 0) -> CheckedCompletion:
    """The labels leave out the first `seam_rows` samples."""
    try:
        outline = msgspec.json.decode(body, type=_Outline)
        asked, listed = models.Completion.model_validate(_fields(outline)), bytes(outline.labels.markers)
        pack = _packed_markers if len(listed) <= REMEMBERED_BYTES else _packed_markers.__wrapped__
        packed_markers = pack(user, listed, markers)
    except ValidationError as error:
        raise Refused("bad-input", models.describe_faults(error.errors(include_input=False))) from None
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Refused("bad-input", f"the request's body cannot be read: {error!s:.300}") from None
    if asked.ids and (asked.labels.samples, asked.labels.families) != (None, None):
        raise Refused("bad-input", "the sample IDs are given both in blocks and among the labels")
    if asked.markers_of and packed_markers.digests:
        raise Refused("bad-input", "the markers are given both by markers_of and among the labels")
    if len(asked.digests) != (chunks := chunk_count(samples, markers)):
        raise Refused(
            "bad-input", f"the upload has {chunks:,} chunks, but {len(asked.digests):,} digests were sent"
        )
    packed, source = (
        labels.pack(asked.labels, samples - seam_rows, markers, packed_markers),
        _source(asked.labels.sources),
    )
    return CheckedCompletion(
        asked.digests,
        packed,
        asked.name,
        asked.shared,
        asked.earlier,
        source,
        asked.namings,
        asked.allow_duplicate_ids,
        asked.ids,
        choice=asked.choice.encode(),
        markers_of=asked.markers_of,
        steps=tuple(step.step for step in asked.labels.steps),
    )


@lru_cache(maxsize=4)
def _packed_markers(user: str, listed: bytes, count: int) -> labels.PackedMarkers:
    """Most of a completion's work, and the same for both cohorts of a job.

    Each user's are kept apart, or a quick answer would show what markers another has.
    """
    given = {"markers": msgspec.structs.asdict(msgspec.json.decode(listed, type=_Markers))}
    return labels.pack_markers(
        models.Completion.model_validate({"digests": [], "labels": given}).labels.markers, count
    )


def description() -> dict[str, Any]:
    """Describes the body for OpenAPI. FastAPI describes only the bodies that it parses itself."""
    schema = models.Completion.model_json_schema(ref_template="#/components/schemas/{model}")
    del schema["$defs"]  # the route that returns labels has put them among the components
    return {"requestBody": {"required": True, "content": {"application/json": {"schema": schema}}}}


def _source(files: list[str]) -> str | None:
    """What lists call a cohort that has no name."""
    if not files:
        return None
    first = "".join(filter(str.isprintable, files[0][:200]))
    return f"{first} and {len(files) - 1} more" if files[1:] else first


def _fields(outline: _Outline) -> dict[str, Any]:
    given = outline.labels
    if len(given.alignment) + len(given.steps) > labels.NOTES_BYTES:
        raise labels.notes_too_large()
    parts = {
        "markers": {},
        "alignment": msgspec.json.decode(given.alignment),
        "steps": msgspec.json.decode(given.steps),
    }
    return msgspec.structs.asdict(outline) | {"labels": msgspec.structs.asdict(given) | parts}
