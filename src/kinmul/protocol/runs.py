"""Several chunks of an upload in one PUT, since each request costs client, gateway and ledger a few ms.

The request is that of the first chunk. The others' bytes follow its own, and a header lists them, each with
the query of its own signed URL. So a run can do nothing that its chunks could not do one by one.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

from kinmul.errors import Refused

HEADER = "Kinmul-Further-Chunks"
MOST_CHUNKS, MOST_BYTES = 8, 8 << 20  # with the first, and as they are when expanded
_LISTED = re.compile(r"(\d{1,9}) (\d{1,9}) ([0-9a-f]{64}) (\S+)", re.ASCII)


class Further(NamedTuple):
    chunk: int
    size: int  # of its part of the body
    digest: str
    query: str


def write(further: Iterable[Further]) -> str:
    return ";".join(" ".join(map(str, each)) for each in further)


def read(header: str) -> list[Further]:
    further = []
    for text in header.split(";") if header else ():
        if not (found := _LISTED.fullmatch(text)):
            raise Refused(
                "bad-input", f"{HEADER} takes a number, a size, a digest and a query for each chunk"
            )
        further.append(Further(int(found[1]), int(found[2]), found[3], found[4]))
    return further
