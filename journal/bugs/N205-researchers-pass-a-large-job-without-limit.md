# N205: Researchers who run one job after another pass a large one many times over

Status: fixed. Found by a testing model.

**How it showed.** Two researchers each ran one small job after another, and each passed a third's large job with nearly three times its work (P36). A job of 2.4 s took 18. By reading, one researcher alone could do the same by deleting each job when it was done.

**Cause.** A job's rank follows those of its researcher's finished jobs. Only those counted that were not deleted, and were accepted after the most urgent running job. That was mostly the other researcher's latest small one (`_PRECEDENTS` in `ledger/jobs.py`).

**Fix.** Those count that were accepted after the oldest running job, also if they have been deleted. A job that waits for room in the store does not count as running. In the first case, each researcher now passed the large job with 0.8 times its work.

**Cost.** A migration, `154_deleted_jobs_by_user.sql`, which adds an index. A job that is cancelled before its end still costs its researcher nothing.

**Test.** `test_a_job_that_has_passed_a_large_one_counts_until_that_ends` in `tests/ledger/test_precedents.py`. Both of its cases failed without the fix. The new test passed 10 runs of 10, three of them on two busy cores.
