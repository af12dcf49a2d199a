# S9: Labels escape the quota

Status: open. Found by the review.

**How it showed.** Labels escape the quota, and can fill the ledger's disk.

**Cause.** `ledger/cohorts.py`, `garbage.py`.

**Fix.** None has been tried yet. The review suggests this: Charge them.

**Test.** `tests/cases/labels_escape_the_quota.py`, which is expected to fail.

**For users.** A user can fill the ledger's disk with sample and marker names. Watch that disk.
