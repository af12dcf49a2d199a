# R2540: A miscomputing worker was once not quarantined

Status: open. Found by the suite.

**How it showed.** In one of two runs of the whole suite, `test_a_job_takes_back_a_worker_that_it_quarantined_once_that_is_released` waited 120 s in vain for the quarantine. The worker had been restarted just before the job, which has three tiles.
The test ended before it read the table, and the logs do not say whether the job was done.

**Likely cause, not shown.** The cold worker was late, and a colleague repeated its only tile. It then made nothing that a check could reject.

**What is left to try.** Repeat the test on two busy cores, and keep the job's timeline and table when it fails.
