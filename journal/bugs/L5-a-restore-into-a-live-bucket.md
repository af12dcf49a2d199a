# L5: A rehearsed restore into the live bucket deletes the live cluster's cohort

Status: fixed. Found by a reviewing model.

**How it showed.** A backup was made during an upload, which was then completed. The snapshot was restored into a second cluster with the same S3 settings. That cluster gave the upload up, and deleted the live cluster's confirmed cohort from the bucket.

**Cause.** A restore gives a second ledger the same IDs, and each collector deleted by its own tombstones without asking whose the bucket was.

**Fix.** The bucket names its owner by a marker under `ledgers/`, and a restore refuses a bucket that another ledger has used ([the options](../late-deletes.md)). It looks again after its own claim, in case another came at the same moment. The two ledgers could still meet later, by a change of configuration. So a restore also leaves a snapshot's name (N13) under `restores/`, and both collectors, the first upload and `doctor` ask `coordinator/bucket.py`. A ledger is turned away if only others have claimed the bucket, and either it was restored or the bucket was filled from one of its snapshots. A bucket without markers and an unrelated ledger raise no alarm, since unrelated ledgers share no ID. A ledger that has data claims its bucket when a coordinator starts, which covers those of earlier versions.

**Cost.** A restore needs a new bucket. A pass of the collector that has something to delete takes one more query and one more listing. The bucket gains a one-byte marker for each ledger and each restored snapshot. Two cases are not recognised: a restored ledger that is moved by hand onto a bucket which only an earlier version has ever run on, and a ledger that was copied with `pg_dump`, which is the same ledger to the bucket.

**Test.** `tests/backup/test_claims.py` covers both collectors, `doctor`, the cases that must raise no alarm, and a restore that is interrupted and repeated. `tests/store/test_late_requests.py` has the refusal. `tests/backup/test_from_fe26d86.py` restores a backup that fe26d86 made into the replicated store.
