"""What the ledger says that the store holds.

Rows can vanish from the database of names and leave it sound, as when the disk loses the write of one page.
A crash in the middle of a deletion leaves the same state. Only the ledger knows which of the two it was.
"""

import asyncio
from collections.abc import Callable, Collection

from kinmul.config import Config
from kinmul.data.chunks import read_index
from kinmul.errors import Corrupt, Unavailable
from kinmul.integrity import agreement, marks
from kinmul.ledger import dump
from kinmul.ledger.marks import present_run
from kinmul.store import keys
from kinmul.store.client import Store


def lacking(config: Config, named: Callable[[], Collection[str]]) -> set[str]:
    """The keys that the ledger refers to and that have no name, and any cohort's index that has rotted.

    A deletion that is under way may be among them. Raises `Unavailable` if the ledger cannot be asked, or
    may be on an old or a new disk, which would not know all that is wanted.
    """
    run = present_run(config)
    cohorts, tiles = dump.stored(config)
    if asyncio.run(agreement.run(marks.compare, config))[0].run != run:
        raise Unavailable("the ledger has just started anew")
    present = named()  # after the ledger, which learns of an object only once it has its name
    found = {key for tile in tiles if (key := keys.table_tile(*tile)) not in present}

    async def open_indexes() -> None:
        store = Store(config)
        for cohort, digest in cohorts:
            try:
                index = await store.get_chunk(keys.cohort_chunk(cohort, digest), digest)
            except Corrupt:
                found.add(keys.cohort_chunk(cohort, digest))
                continue
            listed = (keys.cohort_chunk(cohort, chunk) for chunk in read_index(index.packed))
            found.update(key for key in listed if key not in present)

    asyncio.run(open_indexes())
    return found
