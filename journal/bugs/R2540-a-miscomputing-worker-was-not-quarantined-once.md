# R2540: A miscomputing worker was once not quarantined

Status: open. Found by the suite.

**How it showed.** In one of two runs of the whole suite, `test_a_job_takes_back_a_worker_that_it_quarantined_once_that_is_released` waited 120 s in vain for the quarantine. The worker had been restarted just before the job, which has three tiles.
The test ended before it read the table, and the logs do not say whether the job was done.

One of five further runs, side by side, also did not end within 140 s.

**Likely cause, not shown.** The cold worker was late, and a colleague repeated its only tile. It then made nothing that a check could reject.

**Tried.** If the job ends without blame, the test now requires an exact table, prints the timeline, and submits another, up to five. A job that hangs still fails it.
Ten runs then passed, but none took that path, so the cause is still not shown. Nobody has read this change a second time.

**What is left to try.** Repeat the test on two busy cores until it takes that path, or hangs.
