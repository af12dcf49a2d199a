"""Whether the ledger and the bucket belong together. Whatever confirms or deletes data asks here first."""

from kinmul.coordinator import marks
from kinmul.ledger import Ledger
from kinmul.ledger.schema import Identity
from kinmul.store import claims
from kinmul.store.client import Store


async def require_own(ledger: Ledger, store: Store) -> Identity:
    """The answer is never remembered, since either may be replaced while a coordinator runs."""
    identity = await ledger.identity()
    await claims.require_own(store, identity.name, identity.snapshots, restored=identity.restored)
    await marks.compare(ledger.marks, store)
    return identity


async def claim(ledger: Ledger, store: Store) -> None:
    await claims.claim(store, (await require_own(ledger, store)).name)
