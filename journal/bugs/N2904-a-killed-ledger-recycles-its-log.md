# N2904: After one kill of the only ledger, deleted sample IDs stay in its log

Status: fixed. Found by a testing model.

**How it showed.** 85 s after a deletion, with a period of 80 s, 73,820 IDs could be read from `pg_wal`.

**Cause.** The private run that lists the tables before each start also does the crash recovery. It ran without kinmul's settings, and so renamed old segments for later use.

**Fix.** It has the same settings. A round of erasing also uses up the segments that an earlier start has left.

**Test.** `test_a_start_after_a_crash_keeps_no_old_log_for_later_use` in `tests/ops/test_second_looks.py`.
