# N110: After a whole restore, `doctor` says to delete a sound cohort

Status: fixed. Found by a testing model.

**How it showed.** The store had lost a chunk that the backup's folder still had. After a restore the cohort gave exact tables, but `kinmul doctor` called it damaged and advised deleting it. A table whose tile had been given up kept its error in the same way.

**Cause.** The snapshot's rows described the former store.

**Fix.** A restore clears the damage of each cohort whose objects it has all restored, and calls a tile good again if it has restored it. A table without a lost tile loses its error.

**Cost.** Three more statements in a restore.

**Test.** `test_what_a_restore_has_brought_back_is_no_longer_called_damaged` in `tests/backup/test_claims.py`.
It failed without the fix, and has passed once. The testing model's case was played again once, at 4e0c094: the restored cohort gave an exact table, and `doctor` found nothing.
