"""The digests of a cohort's labels. The ledger keeps them from the upload on, and readers check them."""

import msgspec

from kinmul.data.chunks import digest
from kinmul.protocol import models


def of_ids(samples: list[str] | None, families: list[str] | None) -> str:
    """The hash of the two lists as compact JSON. The web page computes it too."""
    return digest(msgspec.json.encode([samples, families]))


def of_labels(labels: models.Labels) -> dict[str, str]:
    return of_samples(labels) | of_markers(labels.markers)


def of_samples(labels: models.Labels) -> dict[str, str]:
    pedigree = {"pedigree": digest(labels.pedigree.encode())} if labels.pedigree else {}
    return {"samples": of_ids(labels.samples, labels.families)} | pedigree


def of_markers(markers: models.Markers, as_json: bytes | None = None) -> dict[str, str]:
    if markers == models.Markers():
        return {}
    return {"markers": digest(as_json or markers.model_dump_json().encode())}
