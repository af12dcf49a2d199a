# N63: A ledger that restarts while the store is away stops the service

Status: fixed. Found by a testing model.

**How it showed.** `tests/history/test_unarchived.py` failed: ledger and coordinator were restarted with the store down, and every request was refused until it was back.

**Cause.** The fix of L11 used a restarted ledger only once the store had answered.

**Fix.** After 6 s of the store's silence, or 20 s for a coordinator that has not known the ledger before, it is used. It keeps the number that it had then, so that the comparison still finds a loss when the store returns.

**Cost.** An old ledger could answer while the store is away, until N102 narrowed that. [The journal](../marks.md#what-no-node-can-know) has the window.

**Test.** That history test, unchanged, and `test_a_ledger_that_restarts_while_the_store_is_away_is_used_and_compared_later` in `tests/backup/test_marks.py`.

**Narrowed** by [N860](N860-an-old-ledger-answers-while-the-store-is-away.md): a restarted coordinator now waits for the store.
