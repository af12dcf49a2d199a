"""How large a cohort's labels may be. The client tests that too, so as to refuse before the upload."""

import zlib

from kinmul.errors import Refused
from kinmul.protocol import models
from kinmul.protocol.label_digests import quick_json

LABELS_BYTES = 128 << 20  # the body that completes an upload: about three million markers
# Compressed. They pass through the event loop on their way to and from the ledger.
PACKED_BYTES = 32 << 20
LEVEL = 1  # of zlib


def refuse_too_large(labels: models.Labels) -> None:
    text = quick_json(labels)
    refuse_above(LABELS_BYTES, len(text), "as JSON")
    if len(text) > PACKED_BYTES:
        refuse_above(PACKED_BYTES, len(zlib.compress(text, LEVEL)), "compressed")


def refuse_above(most: int, size: int, form: str) -> None:
    if size > most:
        raise Refused(
            "bad-input",
            f"the sample IDs and markers take {size:,} bytes {form}, and the most is {most:,}; "
            "use fewer samples or markers, or shorter names",
        )
