# N72: Small jobs do not catch a worker that damages all that it receives

Status: fixed. Found by a testing model.

**How it showed.** In the simulator, after the fix of [H10](H10-a-flaky-sender-gets-sound-workers-quarantined.md), jobs of two tiles never caught such a worker. It cost only time.

**Cause.** The three damaged tiles that it takes had to fall in one job.

**Fix.** A coordinator's jobs share what each checker has found damaged since it last passed a tile.

**Cost.** None. On a pool of two machines such a worker is still not blamed, since the other could be the cause.

**Test.** `test_small_jobs_together_catch_a_worker_that_damages_all_that_it_receives` in `tests/scheduling/test_half_alive.py`.
