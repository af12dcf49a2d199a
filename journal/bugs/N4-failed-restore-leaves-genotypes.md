# N4: A restore that stops at damage leaves genotypes that nobody can erase

Status: fixed. Found by a testing model.

**How it showed.** The newer of two snapshots had a rotten object, so its restore stopped, and the earlier one was restored. After their owner had been erased, the bucket still held the cohorts that only the newer snapshot had.

**Cause.** The first attempt had written them, and the collector leaves alone what the ledger has never heard of.

**Fix.** Each attempt first stores a list of the prefixes that it will write to. The restore that succeeds adds, in its transaction, a tombstone for each listed prefix whose cohort or job it does not know. We did not list the bucket instead: a ledger that is back on a very old disk looks fresh too, and its data must not be deleted.

**Cost.** One more object under `restores/` for each snapshot that was tried, which holds only IDs. If no restore ever succeeds, the operator has to delete the bucket.

**Test.** `test_what_a_failed_restore_of_another_snapshot_wrote_is_deleted` in `tests/backup/test_claims.py`. It also shows that an upload and a job which the earlier snapshot has as unfinished get no tombstone.
