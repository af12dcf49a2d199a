"""Which ledgers have used a bucket. Each leaves a marker there before any data, so before any DELETE.

A restore writes the keys that the snapshot's cohorts and tables had. The ledger that used the bucket before
may have given those to a DELETE that is still under way, and only that ledger knew.
"""

from kinmul.errors import Corrupt
from kinmul.store.client import Store
from kinmul.store.keys import DATA, LEDGERS


async def claim(store: Store, ledger: str) -> None:
    """It reads first, since a full store refuses every write."""
    try:
        await store.get(LEDGERS + ledger)
    except Corrupt:
        await store.put(LEDGERS + ledger, b"?")


async def is_used_by_another(store: Store, ledger: str) -> bool:
    if markers := await store.keys(LEDGERS):
        return markers != [LEDGERS + ledger]
    return any([await store.page(prefix, "", 1) for prefix in DATA])  # earlier versions left no marker
