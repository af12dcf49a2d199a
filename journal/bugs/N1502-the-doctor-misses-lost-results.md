# N1502: `doctor` does not name a result that is damaged and cannot be computed again

Status: fixed. Found by a testing model.

**How it showed.** A tile rots after its cohort was deleted. The result's owner is told when she reads it, but `doctor` exited with 0, so the operator might let the last sound backup go.

**Cause.** Its checks of stored data asked only for damaged cohorts and an overdue scrub.

**Fix.** The check `results` names each done job whose table has an error, with its owner, also one that only reuses that table. The finding goes when the table is repaired or the job is deleted.

**Cost.** Migration 830 adds an index, which is empty while nothing is lost.

**Test.** The last in `tests/ledger/test_repair.py`.
