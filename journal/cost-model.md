# The cost model

**The problem.** The planner chooses the code, the number of workers, the chunks and the stripes by a forecast, in a few milliseconds.
Its constants began as guesses and single-core timings.

**The model** (`scheduling/costs.py`). Multiplying is priced in raw multiply-adds, so it scales with the rate that workers measure when they
start. Storing, checking and messages are priced in seconds. The time is the CPU spread over the cores, plus a ragged end, plus one chunk's
way through the store.

**Measured.** `python -m benchmarks.forecasts` runs 45 jobs: nine shapes from 200 x 300 to 16,000², 5,000 to 300,000 markers, and up to eight
codes. `benchmarks/results/forecasts.csv` has one warm run of each at b0c8328, on 16 workers of a quiet 32-core EPYC with AVX2. It records each
plan, so `--read` and `tests/scheduling/test_forecasts.py` hold any later model against it.

| forecast / measured, by the model of 306ee0c | least | median | most |
| --- | --- | --- | --- |
| seconds | 0.79 | 1.20 | 1.77 |
| CPU of all nodes | 0.22 (a job of 0.26 s); otherwise 0.51 | 0.85 | 1.21 |

The test demands a factor of two, and the right order wherever two codes differed by half in CPU or in the planner's score. By seconds alone the order
can be wrong: it gives 0.74 s to a job of three stripes that took 0.42, and 0.73 s to another code that took 0.66. The constants were set by hand with these runs in
view, so this guards against drift and is no independent trial. The one such trial: on an AVX-512 Xeon at 16,000², warm, it forecast 1.49 s for
1.49 and 1.53, 1.63 s for the yardstick's 1.27 and 1.68, and 0.86 s for A·Aᵀ's 0.98 and 1.02.

**Cutting 16,000 x 16,000 x 60,000 by hand**, medians of three at b0c8328:

| code | chunk | chunks a stripe | a task, s | job, s | workers' CPU-s |
| --- | --- | --- | --- | --- | --- |
| 1 x 13 of 16 | 2000 x 2002 | 8 (then the planner's choice) | 0.56 | 2.77 | 70.4 |
| | 2000 x 2002 | 4 | 0.32 | 2.69 | 66.1 |
| | 2000 x 2002 | 1 | 0.10 | 2.71 | 65.5 |
| | 1024 x 4004 | 1 | 0.09 | 2.48 | 62.5 |
| | 1024 x 2002 | 2 | 0.09 | 2.54 | 64.7 |
| | 1024 x 1001 | 4 | 0.10 | 2.68 | 67.8 |
| | 1024 x 1001 | 2 | 0.06 | 3.05 | 73.3 |
| uncoded | 2000 x 2000 | 1 (then the planner's choice) | 0.85 | 2.59 | 60.3 |
| | 2000 x 1000 | 1 | 0.45 | 2.17 | 51.9 |
| | 1024 x 1000 | 1 | 0.26 | 2.28 | 57.4 |

The planner tries neither of the two best shapes; that leaves about 5% for the code and for the yardstick alike.

**Wrong guesses.**

- *Unpacking costs 100 multiply-adds a genotype, so long tasks pay.* Thin tasks lost far less than that; it is 50 now. And with only eight stripes the
  spares never finish insuring the last two, so they never help.
- *A job ends half a task after its even share.* With eight stripes, two runs of three at f9ad461 took 4.8 and 5.3 s and the third 2.8, on little
  more CPU. We have no timeline of those, and suspect one slow worker that was not slow enough to be called late. The end now counts as 1.5 tasks
  (`RAGGED`), which makes the planner cut three or four times as many stripes. It is why healthy runs are forecast a fifth too long.
- *An entry costs 25 ns to store and check.* It is about 40; the store alone takes 25.
- *All genotypes multiply alike.* The kernel skips zeros, so uniform values take 2.5 times as long. The cohorts' norms now stand in for their density.

**Planning time** for 600 workers was 10 to 69 ms. It is 7 to 13 ms, since a code whose bare multiplying exceeds the best score so far is not cut at all,
and splitting both inputs now always means p = 2.

**Known errors.** Prices are those of AVX-512. AVX2 has no byte products, so 8-bit primes cost 1.5 to 1.75 times their forecast there; that matters
only when a researcher names a code with p > 2. Cold caches, kinship jobs and separate machines are not in the test.
