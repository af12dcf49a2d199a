# N3055: A worker's memory grew with the number of running matrix jobs

Status: fixed. Found by a testing model.

**How it showed.** With 22 to 27 plain matrices of two million markers at once, a worker of 512 MiB took 1,277 MB, where 1,037 are allowed.

**Cause.** Every running job kept its markers' counts and lists on every worker, outside any budget. So did a sampled screen's classes and draws,
and VanRaden's masks. Each job also had its own 2% of the memory for its samples' totals, and each PCA its own 48 MiB for replies.

**Fix.** What a job keeps of each marker lies in 8% of the memory, and beyond that in mapped files that are charged to the cache. Counts and rows
wait for a room of 4% before they are fetched. All jobs share one bound for totals, and all PCAs one for replies. The same run now peaks at 725 MB.
[The design](../what-running-jobs-keep.md) has the options, and the one case that still exceeds the budget.

**Tests.** The last two of `tests/worker/test_paged.py`.
