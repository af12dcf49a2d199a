"""A coordinator's part in the sample IDs that lie in blocks: checking them, and loading them for a reader."""

import base64
import re
import zlib
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from kinmul.data import id_blocks
from kinmul.data.id_blocks import BlockedIds
from kinmul.data.labels import refuse_control_characters
from kinmul.errors import Refused
from kinmul.ledger.records.cohorts import CohortRecord
from kinmul.ledger.records.id_blocks import IdBlocks
from kinmul.ledger.records.tables import TableRecord
from kinmul.protocol.ids import SIDES, SentBlocks, Side

_NO_IDS = b'{"samples":null,"families":null,'
_MARKED = re.compile(rb'\{"samples":true,"families":(true|null),')


class Stored(NamedTuple):
    """Where a cohort's blocks are."""

    cohort: str
    digest: str
    samples: int


def of_cohort(cohort: CohortRecord) -> Stored:
    return Stored(cohort.facts.id, cohort.label_digests.get("samples", ""), cohort.facts.samples)


def of_table(table: TableRecord, side: Side) -> Stored:
    rows, columns = (table.plan.a.samples, table.plan.b.samples)[:: -1 if table.transposed else 1]
    if side == "row":
        return Stored(table.a, table.row_digest or "", rows)
    return Stored(table.b, table.column_digest or "", columns)


def lists_of(table: TableRecord) -> dict[str, Stored]:
    """The fields of its manifest that lie in blocks."""
    sides = zip(SIDES, (table.row_labels, table.column_labels), strict=True)
    return {f"{side}_{kind}": of_table(table, side) for side, packed in sides for kind in in_blocks(packed)}


def marked(text: bytes, *, families: bool) -> bytes:
    """The JSON of sample labels that have no IDs, changed to say that those lie in blocks."""
    assert text.startswith(_NO_IDS)
    return text.replace(b"null", b"true", 1 + families)


def in_blocks(sample_labels: bytes) -> tuple[str, ...]:
    """Which of "samples" and "families" lie in blocks."""
    found = _MARKED.match(zlib.decompressobj().decompress(sample_labels[:4096], len(_NO_IDS)))
    return ("samples", "families")[: 1 + (found[1] == b"true")] if found else ()


def checked(sent: SentBlocks, samples: int) -> dict[int, bytes]:
    """The blocks by number. Nothing here shows that they have their digest, or that the index is theirs."""
    blocks = {}
    for number, text in enumerate(sent.blocks, sent.first):
        try:
            blocks[number] = block = base64.b64decode(text, validate=True)
            if len(block) > id_blocks.LARGEST_BLOCK or not id_blocks.is_sealed(sent.digest, number, block):
                raise ValueError(f"it fails its seal, or has over {id_blocks.LARGEST_BLOCK:,} bytes")
            refuse_control_characters(*id_blocks.read(samples, number, block))
        except ValueError as error:
            raise Refused("bad-input", f"block {number:,} of the sample IDs: {error!s:.200}") from None
    return blocks


async def have_families(ledger: IdBlocks, stored: Stored) -> bool:
    """For an upload's completion. It refuses unless all blocks have arrived."""
    due = 2 * id_blocks.block_count(stored.samples)
    if (there := await ledger.count(stored.cohort, stored.digest)) != due:
        raise Refused(
            "bad-input", f"{there:,} of the {due:,} blocks of sample IDs with this digest have arrived"
        )
    return (await load(ledger, stored, [0])).have_families()


async def fetch(ledger: IdBlocks, stored: Stored, numbers: Sequence[int]) -> dict[int, bytes]:
    found = await ledger.get(stored.cohort, stored.digest, numbers)
    if absent := set(numbers) - found.keys():
        raise Refused("not-found", f"the sample IDs have no block {min(absent):,}, or have just been deleted")
    return found


async def load(ledger: IdBlocks, stored: Stored, numbers: Sequence[int] | None = None) -> BlockedIds:
    """With these blocks, or with all but the index. It can be sent to another process."""
    numbers = range(id_blocks.block_count(stored.samples)) if numbers is None else numbers
    return BlockedIds(stored.samples, stored.digest, partial(_among, await fetch(ledger, stored, numbers)))


def as_fields(lists: Mapping[str, BlockedIds]) -> Iterator[bytes]:
    """These lists as further fields of a JSON object. Each name ends in "samples" or "families"."""
    for name, blocks in lists.items():
        yield b',"%s":' % name.encode()
        yield from blocks.as_json(families=name.endswith("families"))


def _among(blocks: Mapping[int, bytes], numbers: list[int]) -> list[bytes]:
    return [blocks[number] for number in numbers]
