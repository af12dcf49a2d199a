# N2917: After damage was accepted, backups succeed and cannot be restored

Status: fixed. Found by a testing model.

**How it showed.** With the first fix of [N2901](N2901-a-suspicion-is-final.md), which was never released, a block of `cohorts` was lost and accepted. Every later backup failed on a foreign key when it was restored.

**Cause.** Jobs still referred to the lost cohort.

**Fix.** `accept-loss` gives a lost user or cohort a row again, as if revoked or deleted, so that their results stay. It deletes whatever else refers to a lost row.

**Test.** `test_no_row_refers_to_a_lost_one_afterwards` in `tests/backup/test_accepting.py`, and the last test of `tests/ops/test_second_looks.py`, which restores a backup.
