"""The bodies by which a large cohort's sample IDs travel, in the sealed blocks of `data/id_blocks.py`.

POST /v1/uploads/{id}/ids            SentBlocks   -> 204      before the completion, which names their digest
POST /v1/cohorts/{id or name}/ids    WantedBlocks -> Blocks
POST /v1/jobs/{id}/ids?side=row      WantedBlocks -> Blocks   or those of its columns
"""

from typing import Literal

from pydantic import Field

from kinmul.protocol.models import Digest, Index, RequestBody, ResponseBody

MOST_BLOCKS = 256  # in one request
MOST_SENT_BYTES = 5 << 19  # in one request, before Base64

Side = Literal["row", "column"]
SIDES: tuple[Side, Side] = "row", "column"


class SentBlocks(RequestBody):
    digest: Digest  # of all the cohort's IDs
    first: Index
    blocks: list[str] = Field(max_length=MOST_BLOCKS, fail_fast=True, description="In Base64.")


class WantedBlocks(RequestBody):
    blocks: list[Index] = Field(max_length=MOST_BLOCKS, fail_fast=True)


class Blocks(ResponseBody):
    blocks: list[str] = Field(description="In Base64, in the order in which they were asked for.")
