# N103: A job fails for good because the store was on an old disk for a while

Status: fixed. Found by a testing model.

**How it showed.** The only store started on an old disk while the ledger was away, and a running job's workers did not find its cohort. The right disk was put back, and the job had failed with "the store has lost a part of cohort".

**Cause.** A job failed on its workers' word, and that verdict waited until the ledger could be written again.

**Fix.** Before a job fails for a missing input, its owner compares the marks and looks for that object itself. While the store is away or behind, the job waits. If the object is there, the job is tried again in a new epoch.
That counts like a failure of its owner, so a job whose workers never find the object still ends, after three attempts without progress.

**Cost.** A few requests before such a failure.

**Test.** `test_a_job_fails_for_a_missing_input_only_if_the_right_store_lacks_it` in `tests/backup/test_marks.py`.
It failed without the fix, and has passed twice. The testing model's case was played again once, at 4e0c094: the service refused the old disk, and with the right one back the job ended as done.
