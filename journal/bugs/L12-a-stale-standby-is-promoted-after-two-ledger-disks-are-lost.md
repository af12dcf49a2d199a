# L12: A stale standby is promoted after two ledger disks are lost

Status: open. Found by the review.

**How it showed.** With two ledger disks lost, a stale standby is promoted in silence.

**Cause.** `ops/postgres_ha/promotion.py`.

**Fix.** None has been tried yet. The review suggests this: Two empty voters need the operator's word; and the check that L11 needs.

**Test.** `tests/cases/two_ledger_disks_lost.py`, which is expected to fail.

**For users.** The last commits vanish without a word. Replace one ledger disk at a time, and wait for `ready`.
