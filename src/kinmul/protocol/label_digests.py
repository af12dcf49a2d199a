"""The digests of a cohort's labels. The ledger keeps them from the upload on, and readers check them."""

from collections.abc import Iterable
from itertools import pairwise

import msgspec
from blake3 import blake3

from kinmul.data.chunks import digest
from kinmul.data.id_blocks import MOST_IN_ONE_PIECE, BlockedIds, in_parts
from kinmul.errors import Refused
from kinmul.protocol import models


def quick_json(body: models.RequestBody) -> bytes:
    """All fields, in a fifth of the time of `model_dump_json`. For markers it is the same text."""
    try:
        return msgspec.json.encode(body, enc_hook=vars)
    except UnicodeError:
        raise Refused("bad-input", "the labels hold broken Unicode") from None


def of_ids(
    samples: Iterable[str] | None, families: Iterable[str] | None, before: BlockedIds | None = None
) -> str:
    """The hash of the two lists as compact JSON, with any IDs `before` them. The web page computes it too."""
    hashed = blake3(b"[")
    for ids, ending in (samples, b","), (families, b"]"):
        if before and ids is not None:
            for text, _ in pairwise(before.as_json(families=ending == b"]")):  # without the closing bracket
                hashed.update(text)
        else:
            hashed.update(b"null" if ids is None else b"[")
        for number, part in enumerate(in_parts(ids or (), MOST_IN_ONE_PIECE), bool(before)):
            hashed.update(b"," * bool(number) + msgspec.json.encode(part)[1:-1])
        hashed.update(b"]" * (ids is not None) + ending)
    return hashed.hexdigest()


def of_labels(labels: models.Labels) -> dict[str, str]:
    return of_samples(labels) | of_markers(labels.markers)


def of_samples(labels: models.Labels) -> dict[str, str]:
    pedigree = {"pedigree": digest(labels.pedigree.encode())} if labels.pedigree else {}
    return {"samples": of_ids(labels.samples, labels.families)} | pedigree


def of_batch(chunks: list[str], labels: dict[str, str]) -> str:
    """Of an appended upload, from the digests of its chunks and labels. Its sender can compute it too."""
    return digest(" ".join([*chunks, labels["samples"], labels.get("pedigree", "")]).encode())


def of_markers(markers: models.Markers, as_json: bytes | None = None) -> dict[str, str]:
    if markers == models.Markers():
        return {}
    return {"markers": digest(as_json or quick_json(markers))}
