# N59: A coordinator that was paused while it collected deletes restored cohorts

Status: fixed. Found by a testing model.

**How it showed.** A user with 40 cohorts was erased by mistake, and the coordinator was paused after the first deletions. The ledger and the store were rebuilt from the same configuration, and a backup was restored. When the coordinator went on, about 30 cohorts lost their genotypes.

**Cause.** The collector asked once for a whole pass whose bucket it was, and the new store had the old one's address and key.

**Fix.** Each request that deletes objects needs an answer, to a question at most 5 s old, from the very ledger that named the garbage. At first that question included the comparison with the bucket, and a second testing model showed that a slow store then kept the collector asking for ever. A DELETE that is already on its way is not covered. It would have to reach the new store after the restore, and its connection ends with the old store, unless a proxy holds it. New secrets, which the runbook recommends, shut that out too.

**Cost.** A pass makes a few more calls to the ledger. Nothing is deleted while the ledger takes over 5 s to answer.

**Test.** `test_a_pass_of_the_collector_that_was_paused_deletes_nothing_that_was_restored_meanwhile` in `tests/backup/test_claims.py`, and the test after it.
