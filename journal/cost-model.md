# The cost model

*Replaced by [a tile goes from worker to worker](a-tile-goes-from-worker-to-worker.md).*

**The problem.** The planner chooses the code, the number of workers, the chunks and the stripes by a forecast, in a few milliseconds.
Its constants began as guesses and single-core timings.

**The model** (`scheduling/costs.py`). Multiplying is priced in raw multiply-adds, so it scales with the rate that workers measure when they
start. Storing, checking and messages are priced in seconds. The time is the CPU spread over the cores, plus a ragged end, plus one chunk's
way through the store.

**Measured.** `python -m benchmarks.forecasts` runs 45 jobs: nine shapes from 200 x 300 to 16,000², 5,000 to 300,000 markers, and up to eight
codes. `benchmarks/results/forecasts.csv` has the medians of three warm runs of each, with the code of 280f90d, on 16 workers of a quiet 32-core EPYC with AVX2.
The script, its results and their test went with this model; `638f700` has them.

The constants had been set from an earlier set of runs, so these were an independent trial, and **the model failed it**: primes of a byte took twice their forecast
CPU, and it preferred three of them (5.7 s) to two of 16 bits (4.2 s). AVX2 has no exact byte product, which we had listed as a known error. The planner now asks which kernel
the workers have. With that one change:

| forecast / measured | least | median | most |
| --- | --- | --- | --- |
| seconds | 0.65 | 1.05 | 1.60 |
| CPU of all nodes | 0.46 | 0.84 | 1.12 |

| pairs of codes for one job that differed in seconds by | over 50% | over 25% | over 10% |
| --- | --- | --- | --- |
| forecast in the right order | 50 of 50 | 53 of 54 | 64 of 67 |

The test demands a factor of two, and the right order wherever two codes differed by half: in seconds, in CPU, or in the planner's score. The worst error is for a job on
6 of the 16 workers, forecast 1.62 s for 1.01, probably because cores run faster while their twins idle. On an AVX-512 Xeon at 16,000², warm, an earlier model forecast 1.49 s for
1.49 and 1.53, 1.63 s for the yardstick's 1.27 and 1.68, and 0.86 s for A·Aᵀ's 0.98 and 1.02.

**Cutting 16,000 x 16,000 x 60,000 without the planner**, medians of three at b0c8328:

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

The planner then had only square chunks for the yardstick, and `RAGGED` (below) drove it from 2000² to 1000², past its best. **That made the yardstick look worse than it is.**
It now also tries chunks half as wide, and takes 2000 x 1000: 2.03 s and 54.0 CPU-s, against 2.24 s and 60.6 for 1000², in turn. For the code it takes 2286 x 1664, three
to a stripe; four fixed cuts were within 7% of that in time and 5% in CPU, the best of them ahead in one run and behind in the next.

**Wrong guesses.**

- *Unpacking costs 100 multiply-adds a genotype, so long tasks pay.* Thin tasks lost far less than that; it is 50 now. And with only eight stripes the
  spares never finish insuring the last two, so they never help.
- *A job ends half a task after its even share.* With eight stripes, two runs of three at f9ad461 took 4.8 and 5.3 s and the third 2.8, on little
  more CPU. We suspected one slow worker, and made the end count as 1.5 tasks (`RAGGED`). [The cause was another](slow-runs.md). The
  constant stays, because with 1.0 or 0.5 the planner goes back to the slowest coded cut in the table above.
- *An entry costs 25 ns to store and check.* It is about 40; the store alone takes 25.
- *All genotypes multiply alike.* The kernel skips zeros, so uniform values take 2.5 times as long. The cohorts' norms now stand in for their density.

**Planning time** for 600 workers was 10 to 69 ms. It is 7 to 13 ms, since a code whose bare multiplying exceeds the best score so far is not cut at all,
and splitting both inputs now always means p = 2.

**Known errors.** The model does not know that the kernel pads the tall side to 256 rows, or that a store node takes only so many chunks a second.
Cold caches, kinship jobs and separate machines are not in the test.
