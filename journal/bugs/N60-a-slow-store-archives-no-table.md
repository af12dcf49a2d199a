# N60: With a slow store no table is ever archived

Status: fixed. Found by a testing model.

**How it showed.** With every request to the store delayed by 7 s, a table's tile was copied again and again, and never called archived.

**Cause.** The fix of L11 gave the archiver's mark 20 s, for three requests in a row, and then forgot that the tiles were stored.

**Fix.** The mark is a task of its own, with the store's deadlines. After one that took over 2 s the archiver looks whether the store still has the tiles, since it may have changed its disk meanwhile.

**Cost.** One more request for each tile while the store is that slow.

**Test.** `test_a_slow_mark_is_waited_for_and_then_only_tiles_that_are_there_are_archived` in `tests/backup/test_marks.py`.
