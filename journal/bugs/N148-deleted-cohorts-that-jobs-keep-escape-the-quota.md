# N148: Deleted cohorts that jobs keep escape the quota and the store's room

Status: fixed. Found by a testing model.

**How it showed.** A user uploaded a cohort, submitted a job that stayed queued, and deleted the cohort, 30 times. Under a quota of 6 MB the store then kept 75 MB for her, and the service said that she stored 0.5 MB.

**Cause.** A cohort stopped counting when it was deleted, although its chunks stay while a job needs them.

**Fix.** For that long it counts as before, against its owner's quota and the store's room. One that no job needs still stops counting at once.

**Cost.** A migration, `140_pinned_cohorts_count.sql`. The owner is charged also if it is a colleague's job that keeps the cohort, as for sample IDs. Deleting the cohort of a job that waits for room no longer seems to make any.

**Test.** `test_a_deleted_cohort_counts_for_as_long_as_a_job_keeps_it` in `tests/ledger/test_room.py`, which failed without the fix. The recount in `test_the_running_totals_equal_a_recount_whatever_happens` left such cohorts out, and now has them. The new test passed 10 runs of 10 on a busy machine, none of them on two pinned cores.
