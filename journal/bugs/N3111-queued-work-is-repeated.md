# N3111: an overloaded pool repeats work that is merely queued

Status: fixed. Found by a testing model.

**How it showed.** At three times the pool's capacity, 14 to 25% of the tiles were repeated, most often those of small and medium jobs.

**The cause.** A task that waited for its rows on a full link counted as late. Workers that had the rows ended early, and each of those was taken as proof that the delay had no common cause.

**The fix.** A crowded pool is a common cause, except for a worker that is known to be unwell. The share is now the unloaded pool's, 6 to 7%. See [overload](../overload.md).

**The test.** `test_in_a_crowded_pool_a_worker_that_is_well_keeps_the_tasks_whose_rows_are_queued` in `tests/scheduling/test_policies.py`.
