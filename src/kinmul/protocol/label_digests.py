"""The digests of a cohort's labels. The ledger keeps them from the upload on, and readers check them."""

import msgspec

from kinmul.data.chunks import digest
from kinmul.protocol import models


def of_ids(samples: list[str] | None, families: list[str] | None) -> str:
    """The hash of the two lists as compact JSON. The web page computes it too."""
    return digest(msgspec.json.encode([samples, families]))


def of_labels(labels: models.Labels, markers_json: bytes | None = None) -> dict[str, str]:
    digests = {"samples": of_ids(labels.samples, labels.families)}
    if labels.markers != models.Markers():
        digests["markers"] = digest(markers_json or labels.markers.model_dump_json().encode())
    if labels.pedigree:
        digests["pedigree"] = digest(labels.pedigree.encode())
    return digests
