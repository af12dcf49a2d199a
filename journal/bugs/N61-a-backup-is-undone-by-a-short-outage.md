# N61: A backup is thrown away if the ledger is away as the copying ends

Status: fixed. Found by a testing model.

**How it showed.** The ledger was killed while a backup copied its objects, and started 3 s later. The command exited with 1 and left no snapshot.

**Cause.** The fix of L11 compared the ledger with the store after the copying, and tried only once.

**Fix.** The comparison follows the dump, and is repeated after the copying only if something is missing. Each is tried for a minute, as is the mark at the end of a restore.

**Cost.** None.

**Test.** `test_a_backup_outlives_a_ledger_that_is_away_for_a_moment` in `tests/backup/test_marks.py`.
