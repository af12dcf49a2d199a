# L11: The only ledger or store answers from an old or a new disk

Status: open. Found by the review.

**How it showed.** The only ledger or store answers from an old or a new disk. Jobs are gone, a revoked token works, the collector deletes a confirmed cohort, and `doctor` finds nothing.

**Cause.** `ops/history.py`; the marker lies on the same disk.

**Fix.** None has been tried yet. The review suggests this: The bucket and the ledger could each remember how far the other had got, so that whichever is behind neither answers nor collects.

**Test.** `tests/cases/only_ledger_on_old_disk.py`, which is expected to fail.

**For users.** Jobs are gone, revoked tokens work, and newer cohorts may be deleted. Never start the only ledger or store on an old copy or another disk; restore a backup into a new cluster.
