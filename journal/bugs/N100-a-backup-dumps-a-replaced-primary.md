# N100: A backup dumps a primary that was replaced long before

Status: fixed. Found by a testing model.

**How it showed.** A paused primary woke while a backup was connecting. The backup exited with 0, its snapshot was the ledger as of the pause, and `--keep 1` retired the good snapshot with the objects of a later cohort.

**Cause.** Commands read from the first server that called itself a primary, without the barrier that a coordinator's calls have.

**Fix.** The dump, the list of snapshots that `--keep` goes by, the store's question before it erases, and the wait for the archive first have a write acknowledged by a standby. A dump that fails is tried again for a minute from that failure.
And a dump counts only if it has the row that this very backup wrote when it began, which also holds on an operator's PostgreSQL without synchronous standbys.

**Cost.** One more commit for each of those reads. `kinmul archive` now needs a standby, as the archive itself does.

**Test.** `test_a_command_reads_nothing_from_a_primary_that_may_have_been_replaced` in `tests/ops/postgres_ha/test_confirming.py`, and `test_a_backup_refuses_a_dump_from_before_it_began` in `tests/backup/test_marks.py`.
The second failed without the fix, and has passed twice. The first has passed once, and was not run without it. The testing model's case was played again once, at 4e0c094: the backup exited with 0, its snapshot had the later cohort and the job, and after a restore the revoked user stayed revoked.
