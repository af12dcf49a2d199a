# H11: A done table cannot be read while its holders cannot reach the store

Status: open. Found by the review.

**How it showed.** A done table cannot be read while a tile's holders cannot reach the store.

**Cause.** `coordinator/archive/backlog.py`.

**Fix.** None has been tried yet. The review suggests this: Relay it, or compute it again.

**Test.** `tests/cases/holders_cut_off_from_store.py`, which is expected to fail.

**For users.** Reading a table that is not yet archived waits until that link is mended. Set `policy.wait_for_archive` to be told that it is done only afterwards.
