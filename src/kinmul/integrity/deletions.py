"""The store's own record of what was deleted from it, for a ledger that goes back and forgets its tombstones.

A DELETE can take effect long after it was sent, so data that such a ledger lists again may look whole and
still be doomed. A note goes into the store first, and `accept-loss` repeats every deletion that has one.

A job that gives its room back has its tiles deleted too, but nobody has cancelled it. So such a job gets a
note that it goes on, and later one that it has ended.
"""

import contextlib
from collections.abc import Awaitable, Callable, Iterable

from kinmul.data.chunks import digest
from kinmul.errors import Refused
from kinmul.ledger.records.segments import job_of
from kinmul.store.client import Store
from kinmul.store.keys import DELETED

_GOES_ON, _HAS_ENDED = " goes on", " has ended"


async def delete(
    store: Store, prefix: str, permit: Callable[[], Awaitable[None]], *, goes_on: bool | None = None
) -> None:
    """Empties a prefix, such as 'tables/ID'. A full store gets its notes afterwards.

    `goes_on` is given only for a job that has started again.
    """
    notes = [prefix] if goes_on is None else [job_of(prefix) + (_GOES_ON if goes_on else _HAS_ENDED), prefix]
    await permit()
    is_noted = await _note(store, notes)
    await store.delete_prefix(f"{prefix}/", permit)
    if not is_noted:
        await _note(store, notes)


async def among(store: Store, prefixes: Iterable[str]) -> tuple[list[str], list[str]]:
    """Those whose deletion has begun, and those of these whose jobs went on under another prefix."""
    noted = set(await store.keys(DELETED))

    def went_on(job: str) -> bool:
        return _key(job + _GOES_ON) in noted and _key(job + _HAS_ENDED) not in noted

    deleted = [prefix for prefix in prefixes if _key(prefix) in noted]
    return deleted, [prefix for prefix in deleted if went_on(job_of(prefix))]


async def _note(store: Store, notes: Iterable[str]) -> bool:
    with contextlib.suppress(Refused):
        for note in notes:
            await store.put(_key(note), b"?")
        return True
    return False


def _key(note: str) -> str:
    """It stays for good, so it does not tell what was deleted."""
    return DELETED + digest(note.encode())[:32]
