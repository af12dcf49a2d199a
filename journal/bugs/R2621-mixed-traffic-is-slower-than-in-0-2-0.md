# R2621: Mixed traffic on one-core workers takes about twice as long as in 0.2.0

Status: fixed. Found by a run on 600 workers.

**How it showed.** With 5% of 600 workers impaired, the p99 of `benchmarks.traffic` was 1.9 to 2.8 times that of 0.2.0 in every class, on other machines. On the same 96 healthy workers, warm jobs took twice as long as with 0.2.0, in one run of each.
At three times the usual load and with cold caches, the 600 workers fell minutes behind. No answer was wrong. [The journal](../where-the-time-goes.md#the-guard-600-workers-with-5-impaired) has the figures.

**Cause.** On twelve machines, a testing model found four:

1. A tile was checked in another rack than its maker's, so the smaller of two racks made three quarters of all checks. The sampled screen of 0.3.0 made those 4.5 times as dear.
2. The planner priced a sampled screen's bands at a fifth of what they cost on several machines.
3. A job's rank left those bands out, so the same researcher's much smaller job waited behind a sampled one.
4. Up to two fifths of a sampled job's sketches were made twice. Finished jobs left theirs in the same cache.

**Fix.** A long job is checked by the workers that have its rows, and its owner has a segment copied to another rack before it commits it. Bands have their measured price and count for the rank.
A job's sketches are freed when it ends. [The journal](../checks-and-copies.md) has the options and the figures.

**What is left.** On twelve machines the traffic is now level with 0.2.0: a geometric mean of 1.27 s against 1.56, and a worst job of 21.6 s against 20.3, in one run each. An earlier state of the fix had 1.28 against 1.11.
On 600 healthy workers of the same machines, jobs took two thirds of 0.2.0's time, [in one run each](../where-the-time-goes.md#600-workers-with-both-versions-in-turn). With 5% impaired, the two have not run in turn.

**Test.** `test_a_small_rack_checks_...` and `test_the_checks_of_a_spare_that_lags_...` in `tests/scheduling/test_racks.py`; the last two of `tests/planning/test_sampled_plans.py`; the last of `tests/worker/test_sketching.py`. Each fails without its fix.
`tests/coordinator/test_second_racks.py` and the last of `tests/archive/test_racks.py` hold the copies, the latter on real nodes without the store and with a rack lost.
