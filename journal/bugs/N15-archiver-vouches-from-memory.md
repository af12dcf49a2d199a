# N15: After a restore, a surviving coordinator calls a table archived from memory

Status: fixed. Found by a testing model.

**How it showed.** A snapshot had a table as unarchived. The ledger died, and the workers still copied the tiles to the old store. The coordinator was paused while the ledger and the store were rebuilt and restored. It then recorded the table as archived, its deleted cohort was collected, and the table could never be read.

**Cause.** The archiver kept the workers' answers until it could record them, in whichever ledger then answered. The fix of L6 had missed that memory.

**Fix.** Each unarchived tile carries the name of the ledger that it was read from, and the statement that records it as archived ignores it in any other. The workers then keep the tile, and are asked again. A reader's request replaces such an entry too. As in L6, no period is involved.

**Cost.** Three statements also read one row of `migrations`. That was not timed.

**Test.** `test_an_archiver_that_outlives_a_restore_has_its_tiles_copied_again` in `tests/backup/test_claims.py`.

The first case was run again after the fix, and the table was exact.
