# N2910: A spare file of the log switches the commit log's guard off

Status: fixed. Found by a testing model.

**How it showed.** With the first fix of [N2900](N2900-a-busy-ledger-gives-up-sound-disks.md), which was never released, a ledger served from a blank `pg_xact/0000`, and a revoked token worked.

**Cause.** Without a file's name, `pg_waldump` takes the size of a segment from whichever file it lists first, and fails if that is a blank spare. The failure counted as "no verdict", without a word.

**Fix.** It is given the record's segments by name. An examination that fails is logged.

**Test.** `test_a_spare_file_of_the_log_does_not_stop_an_examination` in `tests/ops/test_second_looks.py`.
