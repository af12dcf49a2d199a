# N382: Small jobs wait behind a long one that has few multiply-adds

Status: fixed. Found by the independent check, behind [N380](N380-a-sparse-matrix-gets-tiny-tiles.md).

**How it showed.** A job of one stripe had its workers, and got no product done in 75 s (P36). Beside it ran other researchers' jobs of thousands of tiny tiles.

**Cause.** A job's rank is the time at which it would end on a fortieth of the pool, and that was reckoned from its multiply-adds alone. With few markers or tiny tiles,
most of the cost is for each entry and each tile. Such a job's rank was reached within seconds, and from then on it went before everything that came later.
N380 only made this easy to see: 9484253 has it too, for any cohort with many samples and few markers.

**Fix.** Rank and size class go by `Forecast.effort`, the cost model's time for making and checking all tiles.

**Measured.** `benchmarks/until_read.py passing` runs tiny jobs in turn beside 200,000 x 200,000 x 16, on 32 cores with AVX2. Three runs of each, alternately:

| seconds until a tiny job is read | medians | worst |
| --- | --- | --- |
| 9484253 | 5.07, 5.23, 1.68 | 26.9, 46.8, 49.6 |
| with segments and this fix | 0.40, 0.42, 0.45 | 0.69, 0.91, 0.88 |

The fix was not timed by itself. A job that takes over 40 times its forecast would still go first.

**Test.** `tests/planning/test_effort.py`. Three of its four cases fail if jobs are ranked by multiply-adds.
