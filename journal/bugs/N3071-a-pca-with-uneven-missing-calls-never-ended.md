# N3071: A PCA with uneven missing calls passed the test of room, and never ended

Status: fixed. Found by a testing model. The fix of [N3054](N3054-a-pcas-shares-took-disk-outside-the-budgets.md) caused it, and no release had it.

**How it showed.** The last third of the samples lacked the last third of the markers. The job asked for a `worker.cache_bytes` of 192 MB. With
200 MB and no fault, it had made no step after 92 s.

**Cause.** The estimate of a block's size took the missing calls to be spread evenly, and the last block's lists were three times as large. A
holder's refusal was retried without end.

**Fix.** That of [N3070](N3070-a-pca-stalled-when-a-worker-died.md). Nothing is estimated, and a job fails only on what the disks have really refused.

**Tests.** `test_the_cache_makes_way_for_as_long_as_the_array_lives` in `tests/worker/test_paged.py`, and the tests of jobs that fit no disk in
`tests/steps/test_leading.py` and `tests/steps/test_kept_matrix.py`.
