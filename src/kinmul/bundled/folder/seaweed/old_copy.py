"""When SeaweedFS's files may go after their conversion.

If every record was copied, they go at once. Bytes without a name are what a crash leaves of a deletion, but
also what is left of an object whose name has rotted. Only the ledger knows which of the two it was.
While those are kept, all else is erased from the old files, so that a user's deletion reaches every copy.
"""

import asyncio
import functools
import shutil
from collections import defaultdict
from pathlib import Path

from kinmul import disks
from kinmul.bundled.folder.layout import Layout
from kinmul.bundled.folder.objects import Objects
from kinmul.bundled.folder.seaweed import names, volumes
from kinmul.config import Config
from kinmul.data.chunks import read_index
from kinmul.errors import Corrupt, Unavailable
from kinmul.integrity import agreement, marks
from kinmul.ledger import dump
from kinmul.ledger.marks import present_run
from kinmul.store import keys
from kinmul.store.client import Store

_DOUBTS = "doubts.txt"


def folder(layout: Layout) -> Path:
    return layout.data / "seaweedfs"


def prepare(layout: Layout, doubts: list[str]) -> None:
    """Makes the folder for the old files, and notes there why they may hold more than was copied."""
    (old := folder(layout)).mkdir(exist_ok=True)
    (old / _DOUBTS).write_text("".join(f"{doubt}\n" for doubt in doubts), encoding="utf-8")
    disks.sync(old / _DOUBTS, old, layout.data)


def is_in_doubt(layout: Layout) -> bool:
    note = folder(layout) / _DOUBTS
    return note.exists() and note.stat().st_size > 0


def remove(layout: Layout) -> None:
    if folder(layout).exists():
        for volume in folder(layout).glob("volumes/*.dat"):  # their folder may be a link to another disk
            volume.unlink()
        shutil.rmtree(folder(layout))
        disks.sync(layout.data)


@functools.lru_cache(1)  # since it reads all that is left
def erase_all_but(old: Path, bucket: str, wanted: frozenset[str]) -> None:
    """Leaves only the bytes of these objects, and those that have no name or are damaged."""
    entries = names.read(old / "names.sqlite", bucket).entries
    unwanted, kept = defaultdict[int, set[int]](set), defaultdict[int, set[int]](set)
    for key, entry in entries.items():
        for part in entry.parts:
            (kept if key in wanted else unwanted)[part.volume].add(part.key)
    for number, volume in volumes.of(old / "volumes").items():
        volume.erase((unwanted[number] | volume.deleted_keys()) - kept[number])


def why_wanted(config: Config, layout: Layout, objects: Objects) -> str:
    """Empty if the store has all that the ledger refers to. Raises `Unavailable` if that cannot be told.

    Otherwise it erases from the old files whatever the store does not lack.
    """
    if lacking := _lacking(config, objects):
        lacking &= _lacking(config, objects)  # what was being deleted is no longer in the ledger
    if not lacking:
        return ""
    erase_all_but(folder(layout), config.bucket, frozenset(lacking))
    return f"{folder(layout)} is kept, since the store lacks {min(lacking)}; see docs/store.md"


def _lacking(config: Config, objects: Objects) -> set[str]:
    """A ledger that may be on an old or a new disk is not believed: it would not know all that is wanted."""
    run = present_run(config)
    cohorts, tiles = dump.stored(config)
    if asyncio.run(agreement.run(marks.compare, config))[0].run != run:
        raise Unavailable("the ledger has just started anew")
    present = {key for key, _ in objects.listing()}  # after the ledger, which learns of an object last
    found = {key for tile in tiles if (key := keys.table_tile(*tile)) not in present}

    async def open_indexes() -> None:
        store = Store(config)
        for cohort, digest, shared_samples in cohorts:
            try:
                index = await store.get_chunk(keys.cohort_chunk(cohort, digest), digest)
            except Corrupt:
                found.add(keys.cohort_chunk(cohort, digest))
                continue
            listed = (keys.cohort_chunk(cohort, chunk) for chunk in read_index(index.packed, shared_samples))
            found.update(key for key in listed if key not in present)

    asyncio.run(open_indexes())
    return found
