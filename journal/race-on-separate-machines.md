# The race again, on separate machines

**The problem.** [On one machine](race-of-the-codes.md) a byte moves for almost nothing, and that flatters a code in which every worker reads all of A.
We expected the default, Lagrange with p = 1, to lose to the grid on slow links and cold caches, and had to see by how much before trusting it.

**How.** Two pools, each of 16 two-core workers (AMD EPYC with AVX-512), three store nodes and one service machine. One had its links capped
at 1 Gbit/s. The other had the fastest to be had, which was only 1.6 Gbit/s (200 MB/s between two machines, tunnelled), so **loopback is still our only
really fast link**. Machines differ by up to a factor of two: compare down a column, not across pools. Every entry of every table was checked.
The service is that of 904e193, before [workers' traffic was cut](teams-and-bytes.md) a second time.
[experiments/codes](../experiments/codes/README.md) has the commands, and `benchmarks/results/race-on-machines` the timings of single jobs.

## One job

4,000 x 4,000 x 60,000, three rounds in turn: median seconds, with the worst in brackets. Impaired, one machine was paused for 39 s, and then one
after another slowed. The 4 x 3 codes and the yardstick used all 16 workers; the planner gave p = 2 eleven, and the default six.

| 1.6 Gbit/s | warm | cold | impaired, warm | impaired, cold | CPU-s of arithmetic |
| --- | --- | --- | --- | --- | --- |
| monomial 4 x 3, two 10-bit primes | 0.98 (1.04) | 1.95 (1.99) | 1.07 (1.09) | 2.70 (3.13) | 19.7 |
| monomial 4 x 3, two 8-bit primes | 0.69 (0.72) | 1.68 (1.75) | 1.11 (1.22) | 2.63 (3.39) | 11.4 |
| Lagrange 4 x 3 | 0.79 (0.80) | 1.40 (1.48) | 0.83 (1.13) | 2.58 (2.75) | 8.7 |
| Lagrange, p = 2 (**`split_both`**) | 0.64 (0.98) | 1.33 (1.41) | 0.66 (0.71) | 1.19 (1.31) | 3.4 |
| Lagrange, p = 1 (**the default**) | 0.67 (0.78) | 1.29 (1.31) | 0.71 (0.79) | 1.26 (1.47) | 1.8 |
| raw grid 4 x 3, polynomial spares | 0.59 (0.66) | 1.16 (1.28) | 0.79 (1.17) | 1.60 (1.72) | 2.2 |
| uncoded | 0.57 (0.59) | 1.00 (1.00) | 1.01 (1.03) | 1.97 (2.54) | 2.0 |

| 1 Gbit/s | warm | cold | impaired, warm | impaired, cold |
| --- | --- | --- | --- | --- |
| monomial, 10 bits | 1.03 (1.07) | 2.74 (2.81) | 1.09 (1.13) | 4.57 (4.88) |
| monomial, 8 bits | 0.73 (0.78) | 2.56 (2.76) | 1.26 (1.33) | 3.20 (4.20) |
| Lagrange 4 x 3 | 0.82 (0.86) | 2.14 (2.26) | 1.30 (1.47) | 3.47 (3.57) |
| Lagrange, p = 2 | 0.85 (0.87) | 1.87 (2.12) | 1.28 (1.34) | 2.01 (2.15) |
| Lagrange, p = 1 | 0.94 (1.04) | 1.78 (1.88) | 1.04 (1.17) | 1.86 (2.22) |
| raw grid | 0.75 (0.82) | 1.77 (1.99) | 1.30 (1.41) | 2.47 (2.57) |
| uncoded | 0.67 (0.74) | 1.53 (1.62) | 1.16 (1.25) | 2.61 (2.63) |

## Uneven traffic

`benchmarks.traffic --jobs 60 --per-class 8 --seconds 20 --scale 0.04`, one run each, starting cold. The worst small / medium / large job, in seconds.
Impaired, one machine was paused throughout.

| | 1.6 Gbit/s, healthy | impaired | 1 Gbit/s, healthy | impaired | CPU-s of arithmetic |
| --- | --- | --- | --- | --- | --- |
| monomial, 10 bits | 1.5 / 1.5 / 4.7 | 1.5 / 1.1 / 4.6 | 2.2 / 2.4 / 6.8 | 3.3 / 2.6 / 7.2 | 223 |
| monomial, 8 bits | 1.5 / 1.0 / 3.2 | 1.7 / 1.1 / 3.5 | 1.9 / 1.8 / 5.5 | 2.0 / 2.0 / 5.5 | 123 |
| Lagrange 4 x 3 | 1.5 / 1.2 / 3.1 | 1.6 / 1.2 / 3.6 | 2.2 / 1.8 / 5.1 | 3.4 / 2.2 / 5.4 | 98 |
| Lagrange, p = 2 | 1.0 / 1.1 / 3.3 | 1.1 / 1.2 / 3.2 | 1.8 / 1.1 / 3.7 | 1.6 / 1.1 / 3.9 | 41 |
| Lagrange, p = 1 | 1.5 / 1.5 / 3.2 | 1.6 / 1.5 / 3.6 | 1.7 / 1.7 / 3.9 | 2.1 / 1.9 / 3.8 | 34 |
| raw grid | 1.4 / 1.6 / 3.4 | 1.6 / 1.2 / 2.9 | 2.2 / 1.6 / 4.4 | 2.2 / 1.5 / 4.0 | 28 |
| uncoded | 1.4 / 1.1 / 2.1 | 1.8 / 1.1 / 2.1 | 2.2 / 1.3 / 3.4 | 2.5 / 1.4 / 3.8 | 22 |
| Dask, whose tasks make their own inputs | 2.1 / 3.0 / 4.5 | | | 2.1 / 2.8 / 13.3 | 408 |

## What we learnt

- **The order of the codes stands**, so the planner keeps p = 1, and p = 2 where both inputs must be split.
- **Our guess about the grid was mostly wrong.** Cold, it is 10% faster than the default at 1.6 Gbit/s and level at 1 Gbit/s, since the planner answers a slow
  link with a smaller crew. Warm and healthy it is 12 to 20% faster. That does not buy giving up "any pq suffice".
- **The yardstick wins on a healthy pool**: a single job takes it 14 to 29% less time. On this light traffic it also has the best worst time for large jobs at
  1.6 Gbit/s even when impaired (2.1 s against 3.6), because a machine that stays paused is soon known and avoided by everyone.
- **It loses when the straggler is slow rather than gone**: its single jobs take 1.7 to 2 times as long as when healthy, and the default's at most 1.1 times.
  Part of that is the smaller crew, which meets the straggler less often. The 4 x 3 codes, which always meet it, lose up to 1.8 times, mostly on cold caches,
  where the delay is in fetching, and no code of the multiplying helps with that.
- **Bytes hide the coding tax here.** Codes eleven times apart in arithmetic are 1.5 times apart in turnaround.
