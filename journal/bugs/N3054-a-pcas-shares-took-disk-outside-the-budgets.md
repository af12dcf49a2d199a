# N3054: A PCA's shares took disk outside both budgets, and the job then never ended

Status: fixed. Found by a testing model.

**How it showed.** Each worker's disk was as large as the manual says, and earlier cohorts had filled the caches. A PCA of 24,000 x 24,000 had made
no step after 95 s: "No space left on device". On roomy disks, one worker held 385 MB of unnamed files beside budgets of 50 MB.

**Cause.** Shares beyond three tenths of the memory went to temporary files that nothing counted, and for which the cache did not make way.

**Fix.** The cache lends the room, and gets it back when the array is freed. The same PCA now ends in 2 s. If not all shares fit, spares and
less urgent jobs give theirs up. A job that fits no disk fails with the cause. The first fix also refused whatever exceeded
`worker.cache_bytes`, which caused [N3070](N3070-a-pca-stalled-when-a-worker-died.md) and [N3071](N3071-a-pca-with-uneven-missing-calls-never-ended.md). [The design](../what-running-jobs-keep.md) has the options.

**Tests.** `tests/worker/test_paged.py`, and the last five tests of `tests/steps/test_leading.py`.
