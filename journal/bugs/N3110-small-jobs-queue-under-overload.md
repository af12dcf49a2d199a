# N3110: small jobs wait behind all earlier ones in an overloaded pool

Status: fixed. Found by a testing model.

**How it showed.** At three times the pool's capacity, small jobs took 8 to 9 s in the median, where they usually take half a second. limits.md says that a small job passes a large one.

**The cause.** A rank counted from the time of day, and assumed that the pool keeps to its rate. Once the pool had fallen behind, every waiting job's rank lay in the past, and so before any new one's.

**The fix.** While the job in service is overdue, the clock stays within that job. A job that waits for something does not set the clock. Jobs far from their turn no longer begin. See [overload](../overload.md).

**The test.** `test_small_jobs_pass_also_when_the_pool_is_far_behind_the_ranks` in `tests/scheduling/test_fairness.py`, and `tests/coordinator/test_holding_back.py`.
