# N14: A ledger on its copy's bucket confirms cohorts and tables there

Status: fixed. Found by a testing model.

**How it showed.** A ledger was started on the bucket of its restored copy. It turned a new upload away, but confirmed a filtered cohort and an upload of genotypes that the user had already, and called a table archived. All lay only in the copy's bucket, so they were gone once the configuration had been put right.

**Cause.** The fix of L5 asked whose the bucket was only before signing an upload's URLs, and remembered the answer. None of these needs a URL.

**Fix.** Every completion of an upload asks afresh, and so does a submission that stores a cohort's counts. The routes that derive or confirm single chunks ask as the one for URLs does. The archiver asks once for each ledger before it has a tile copied. A tile that the bucket lacks is not given up for lost before that question either. Other jobs are still accepted, since a submission must not wait for the store. Their tables stay unarchived and pin their cohorts, and a job fails if that bucket lacks its cohort.

**Cost.** A completion takes one more query, one listing and one read of a byte, and a relationship matrix's submission the first two. A coordinator must reach the store once before it can archive. None of this was timed. A worker that is stopped still copies its tiles to the bucket that it was given, where no ledger erases them.

**Test.** `test_nothing_is_confirmed_into_a_bucket_that_has_become_a_restored_copys` in `tests/backup/test_survivors.py`, and `test_no_tile_is_archived_to_or_missed_in_the_others_bucket` in `tests/backup/test_claims.py`. No test shows the refusal of single chunks or of a relationship matrix.
