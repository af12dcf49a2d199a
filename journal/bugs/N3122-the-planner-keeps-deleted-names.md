# N3122: The planner's statistics keep deleted jobs' keys and files' names

Status: fixed. Found by a model that worked on N3121.

**How it showed.** In a ledger of a thousand jobs that had been analysed, `pg_stats` still showed deleted jobs' keys and their files' names after a round of erasure. They stayed until enough rows had changed for another `ANALYZE`.

**Cause.** Erasure dropped the statistics only of packed columns. The fix of [N2954](N2954-a-deleted-jobs-weights-stay-on-the-disk.md) added columns of text, and its test has too few rows for autovacuum to analyse them.

**Fix.** The statistics of `key`, `a_name`, `b_name` and `source` go too. A key is looked up through a unique index, and the others are never searched.

**Test.** `test_the_planner_keeps_no_sample_of_what_users_wrote` in `tests/ledger/test_repacking.py`.
