"""Which ledgers own a bucket. Each leaves a marker there before any data, so before any DELETE.

A restore writes the keys that the snapshot's cohorts and tables had. The ledger that used the bucket before
may have given those to a DELETE that is still under way, and only that ledger knew. And from then on two
ledgers know the same IDs, so neither may ever collect in the other's bucket.

Markers are only ever added, each under a key of its own, so a late PUT changes nothing.
"""

import contextlib
from collections.abc import Collection

from kinmul.data.chunks import digest
from kinmul.errors import Corrupt, Unavailable
from kinmul.store.client import Missing, Store
from kinmul.store.keys import DATA, LEDGERS, OWN_MARKER, RESTORES, digest_of, prefix_of


class ForeignBucket(Unavailable):
    """The bucket is that of another ledger, which knows some of the same cohorts and tables."""


async def claim(store: Store, ledger: str) -> None:
    await _mark(store, LEDGERS + ledger)


async def is_of_another_ledger(store: Store) -> bool:
    """Whether a worker's store lacks the marker of the ledger that gave it its permits.

    The worker must then store nothing unasked, since the bucket's own ledger would never erase it.
    """
    try:
        await store.get(OWN_MARKER)
    except Corrupt as error:
        return isinstance(error, Missing)  # a marker that has rotted must not cost a tile
    return False


async def note_restore(store: Store, snapshot: str) -> None:
    await _mark(store, RESTORES + snapshot)


async def note_prefixes(store: Store, keys: Collection[str]) -> set[str]:
    """Records where a restore is about to write. Returns where else earlier attempts may have written.

    A listing would not do: a ledger that is back on an old disk is fresh too, and its data must stay.
    """
    own, earlier = set(map(prefix_of, keys)), set[str]()
    for key in await store.keys(RESTORES):
        if expected := digest_of(key):
            with contextlib.suppress(Corrupt):  # a damaged list must not stop the restore
                earlier.update((await store.get_checked(key, expected)).decode().split())
    if listed := "\n".join(sorted(own)).encode():
        await store.put(RESTORES + digest(listed), listed, check=True)
    return earlier - own


async def is_used_by_another(store: Store, ledger: str) -> bool:
    if markers := await store.keys(LEDGERS):
        return markers != [LEDGERS + ledger]
    return any([await store.page(prefix, "", 1) for prefix in DATA])  # earlier versions left no marker


async def require_own(store: Store, ledger: str, snapshots: Collection[str], *, restored: bool) -> None:
    """Raises `ForeignBucket` if only others have claimed it, and a restore may have given them the same IDs.

    `snapshots` are those that the ledger wrote or descends from. It writes nothing, so a full store passes.
    """
    markers = await store.keys(LEDGERS)
    if not markers or LEDGERS + ledger in markers:
        return
    if restored or {RESTORES + name for name in snapshots}.intersection(await store.keys(RESTORES)):
        why = "this ledger was restored into another bucket" if restored else "that one is a restored copy"
        raise ForeignBucket(
            f"the bucket belongs to another ledger ({markers[0]}), and {why}. Each could delete the other's "
            "cohorts and tables, so this one stores and deletes nothing there. Configure the "
            "bucket and the ledger that belong together, or restore a backup into a new pair"
        )


async def _mark(store: Store, key: str) -> None:
    """It reads first, since a full store refuses every write."""
    try:
        await store.get(key)
    except Corrupt:
        await store.put(key, b"?")
