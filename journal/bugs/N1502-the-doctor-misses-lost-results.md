# N1502: `doctor` does not name a result that is damaged and cannot be computed again

Status: open. Found by a testing model.

**How it shows.** A tile rots after its cohort was deleted. The result's owner is told when she reads it, but `doctor` exits with 0, so the operator may let the last sound backup go.

**Cause.** Its checks of stored data ask only for damaged cohorts and an overdue scrub.

**What is left to try.** List the done jobs that have an error.

**Test.** The last in `tests/ledger/test_repair.py`, expected to fail.

**A lead nearby,** only read: `accept-loss` may cancel a job that restarted for room in the lost time (`_RESTART`, `_CANCEL_JOBS`).
