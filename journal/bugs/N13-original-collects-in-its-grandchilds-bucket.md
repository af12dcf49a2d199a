# N13: A ledger deletes cohorts in the bucket of its copy's copy

Status: fixed. Found by a testing model.

**How it showed.** Ledger A was backed up and restored as B, and B as C. A was then started on C's bucket. It raised no alarm, and a deletion in A removed C's cohort.

**Cause.** The fix of L5 marked the bucket with the last snapshot of the restored history. That was B's, which A has never heard of.

**Fix.** The marker names the first snapshot of the history. The original wrote that one, and every copy inherits it.

**Cost.** None.

**Test.** `test_the_original_does_not_collect_in_the_bucket_of_its_copys_copy` in `tests/backup/test_claims.py`.
