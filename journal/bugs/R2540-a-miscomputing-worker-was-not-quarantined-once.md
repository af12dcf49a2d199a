# R2540: A miscomputing worker was once not quarantined

Status: a fault of the test, mended. Found by the suite.

**How it showed.** In one of two runs of the whole suite, `test_a_job_takes_back_a_worker_that_it_quarantined_once_that_is_released` waited 120 s in vain for the quarantine. The worker had been restarted just before the job, which has three tiles.
The test ended before it read the table, and the logs do not say whether the job was done.

One of five further runs, side by side, also did not end within 140 s.

**Cause.** The cold worker is late, and a colleague repeats its only tile. The honest copy is accepted, and the wrong one is dropped unchecked. So nothing is left to blame, and the table is exact.
We restarted the culprit and ran the job 40 times on one busy cluster. In 13 runs it was quarantined. In 27 the job was done, and its table exact: 24 times the culprit's product was overtaken, and 3 times the check of a product.
Each outcome came within 1.5 s, so none was a hang.

**Tried, and not kept.** The test submitted up to five jobs, until one ended in blame. That is a retry, and at the rate above it could still fail.

**Fix.** The test holds the products of the two honest workers until the culprit is quarantined. So no honest copy can exist before then. It has one job again, and all its first assertions.
