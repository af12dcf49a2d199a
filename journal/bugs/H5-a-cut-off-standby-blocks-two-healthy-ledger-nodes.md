# H5: A cut-off standby blocks two healthy ledger nodes

Status: open. Found by the review.

**How it showed.** A cut-off standby takes the leader's lock and blocks two healthy nodes.

**Cause.** `promotion.py`.

**Fix.** None has been tried yet. The review suggests this: Give the lock up without a quorum.

**Test.** `tests/cases/cut_off_candidate.py`, which is expected to fail.

**For users.** The ledger has no primary while a cut-off standby holds the leader's lock. Stop that standby.
