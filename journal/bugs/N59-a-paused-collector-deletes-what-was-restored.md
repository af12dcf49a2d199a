# N59: A coordinator that was paused while it collected deletes restored cohorts

Status: fixed. Found by a tester.

**How it showed.** A user with 40 cohorts was erased by mistake, and the coordinator was paused after the first deletions. The ledger and the store were rebuilt from the same configuration, and a backup was restored. When the coordinator went on, about 30 cohorts lost their genotypes.

**Cause.** The collector asked once for a whole pass whose bucket it was, and the new store had the old one's address and key.

**Fix.** Each request that deletes objects needs a comparison that began at most 5 s earlier, and that found the very ledger which named the garbage. A DELETE that is already on its way is not covered. It would have to reach the new store after the restore, and its connection ends with the old store, unless a proxy holds it. New secrets, which the runbook recommends, shut that out too.

**Cost.** A pass makes one more call to the ledger. Nothing is deleted while a comparison takes over 5 s.

**Test.** `test_a_pass_of_the_collector_that_was_paused_deletes_nothing_that_was_restored_meanwhile` in `tests/backup/test_claims.py`.
