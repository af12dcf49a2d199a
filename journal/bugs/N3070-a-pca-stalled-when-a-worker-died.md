# N3070: A PCA stood still when a worker died, although the disks had room

Status: fixed. Found by a testing model. The fix of [N3054](N3054-a-pcas-shares-took-disk-outside-the-budgets.md) caused it, and no release had it.

**How it showed.** Four workers of 256 MiB had a `worker.cache_bytes` of 100 MB on roomy disks, and a PCA's block took 96 MB. One worker was
killed. The job made no further step for as long as it was watched. 0.3.0 finished it in 10 s.

**Cause.** Shares could take no more disk than the cache's bound, and the leader's test of room asked only for one block. So the spare, which is
four times as large, could never be made, and no worker could take a second block. The one worker with room was skipped as a stand-in, because
each refusal of its spare had the whole worker rest. Nothing ever failed the job.

**Fix.** The bound, the estimate and the test are deleted: the cache makes way, and only the disk refuses. A refusal for lack of room counts against that slot
alone. If more slots fit nobody than the spares make up for, the job fails with the cause. [The design](../what-running-jobs-keep.md) has the details.

**Tests.** In `tests/steps/test_leading.py`, `test_a_job_outlives_lost_workers_however_small_the_caches_are`. For disks that are really full, the three
tests of room in `tests/steps/test_asking.py`.
