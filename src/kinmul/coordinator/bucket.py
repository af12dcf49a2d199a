"""Whether the ledger and the bucket belong together. Whatever confirms or deletes data asks here first."""

import time

from kinmul.coordinator import marks
from kinmul.errors import Unavailable
from kinmul.ledger import Ledger
from kinmul.ledger.schema import Identity
from kinmul.store import claims
from kinmul.store.client import Store

PERMIT_S = 5.0  # less than it takes to start a new ledger and store, and restore into them


async def require_own(ledger: Ledger, store: Store) -> Identity:
    """The answer is never remembered, since either may be replaced while a coordinator runs."""
    identity = await ledger.identity()
    await claims.require_own(store, identity.name, identity.snapshots, restored=identity.restored)
    await marks.compare(ledger.marks, store)
    return identity


class Permit:
    """Leave to delete what the ledger of this name has called garbage.

    It lapses, since a coordinator may be paused while a restore puts the same keys into another store at the
    same address.
    """

    def __init__(self, ledger: Ledger, store: Store, name: str) -> None:
        self._ledger, self._store, self._name = ledger, store, name
        self._until = 0.0

    async def __call__(self) -> None:
        if not self._until:
            await require_own(self._ledger, self._store)
        if (now := time.monotonic()) >= self._until:  # only the ledger is asked again: the store may be slow
            if (await self._ledger.identity()).name != self._name:
                raise Unavailable("the ledger has been replaced since it named what to delete")
            if time.monotonic() >= now + PERMIT_S:
                raise Unavailable("the ledger's answer is too old to delete by")
            self._until = max(self._until, now + PERMIT_S)


async def claim(ledger: Ledger, store: Store) -> None:
    await claims.claim(store, (await require_own(ledger, store)).name)
