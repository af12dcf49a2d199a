# The race of the codes

**The problem.** A coded share is wider than a genotype, so it multiplies more slowly. Our first plan priced the codes against a byte kernel, and expected
them to cost 1.3 to 4.6 times the uncoded product. Then [raw genotypes became four times cheaper than bytes](multiplying-genotypes.md), which made a
coded point worth 4.2 to 18 raw ones, and made storing, checking and moving bytes rival the multiplying. So the codes had to be raced.
[experiments/codes](../experiments/codes/README.md) has the commands.

"Quiet" is a 32-core AMD EPYC with AVX2 and nothing else on it. "Busy" is an AVX-512 Xeon at a load of 25 to 80, of which the race had 24 cores: believe its
CPU seconds, and only large differences in its times. All races have 16 workers, and every entry of every table was checked.

## One job

3,000 x 3,000 x 60,000, medians of three in turn. The grid ran afterwards, on a cluster of its own.

| code | quiet, healthy (64e76d8): warm s | cold s | warm CPU-s | busy, one worker paused (f9ad461): warm s | cold s | warm CPU-s |
| --- | --- | --- | --- | --- | --- | --- |
| monomial 4 x 3, two 10-bit primes | 1.81 | 2.26 | 47.7 | 1.11 | 2.54 | 14.7 |
| monomial 4 x 3, two 8-bit primes | 1.77 | 2.16 | 46.4 | 0.99 | 2.11 | 7.8 |
| Lagrange 4 x 3, prime 65,521 | 0.93 | 1.30 | 19.4 | 1.05 | 1.86 | 5.9 |
| Lagrange, p = 2 (**`split_both`**) | 0.59 | 0.90 | 10.3 | 1.22 | 0.81 | 3.3 |
| Lagrange, p = 1 (**the default**) | 0.48 | 0.81 | 6.6 | 0.60 | 1.56 | 3.0 |
| raw grid 4 x 3, polynomial spares | 0.52 | 0.78 | 7.0 | 0.97 | 1.30 | 3.9 |
| uncoded | 0.47 | 0.66 | 8.3 | 1.32 | 1.59 | 3.9 |

On the busy machine the planner gave the default, p = 2 and the yardstick only 7 to 11 workers, so the paused one was not always theirs.

## Uneven traffic

`benchmarks.traffic --workers 16 --jobs 60 --per-class 8 --seconds 15 --scale 0.04` at 64e76d8, busy, one run each. Caches are as the traffic leaves them.

| code | healthy: worst small / medium / large, s | workers' CPU-s | impaired: worst, s | workers' CPU-s |
| --- | --- | --- | --- | --- |
| monomial, 10 bits | 7.55 / 7.36 / 10.28 | 320 | 6.21 / 5.95 / 8.99 | 300 |
| monomial, 8 bits | 2.22 / 2.60 / 7.90 | 220 | 1.90 / 1.17 / 4.96 | 190 |
| Lagrange 4 x 3 | 1.45 / 1.20 / 4.52 | 179 | 1.76 / 1.31 / 4.54 | 166 |
| Lagrange, p = 2 | 1.04 / 1.17 / 2.62 | 92 | 1.21 / 1.05 / 2.45 | 97 |
| Lagrange, p = 1 | 0.56 / 0.48 / 1.16 | 55 | 1.16 / 0.45 / 1.39 | 62 |
| raw grid | 0.79 / 0.45 / 1.10 | 69 | 1.22 / 0.79 / 2.02 | 58 |
| uncoded | 1.08 / 0.95 / 2.37 | 53 | 1.42 / 1.34 / 3.23 | 47 |

The 4 x 3 codes use all 16 workers even for tiny jobs. The load was 75 during the yardstick's runs and 30 during the default's, so this does not show
that the default is the faster.

## What won

**Lagrange with p = 1.** All but its spares multiply raw genotypes. Where both inputs must be split, **p = 2**: a share of two blocks is multiplied as two raw
products, whatever the prime, and a larger p only costs more. 8-bit primes were expected to halve the price of 10-bit ones, and do so only on AVX-512.

**The grid** is as fast as the default and no faster here, and it is not a code for which any pq replies suffice. Singular losses in 200,000:

| points, lost | prime 251 | 1,021 | 65,521 |
| --- | --- | --- | --- |
| 4 x 3 of 16, 4 | 0 | 0 | 0 |
| 16 x 16 of 300, 15 | | 201 | 3 |

That is one in P, as expected, for the large code; the small one has only 1,820 patterns. Lagrange had none. The grid's merit, fewer bytes, does not show on one
machine; [teams](teams-and-bytes.md) get it without giving up the guarantee.

## What a dear spare should do

The default code. One job is 8,000², medians of three at f9ad461; traffic is as above. All on the busy machine, and not in turn.

| a spare | one job, healthy: s, CPU-s | one worker slowed 8x | traffic, healthy: worst s; CPU-s | impaired |
| --- | --- | --- | --- | --- |
| **insures the last stripes, then borrows cheap points** | 0.79, 14.3 | 1.31, 13.4 | 0.56 / 0.48 / 1.16; 55 | 1.16 / 0.45 / 1.39; 62 |
| keeps to its own point throughout | 2.01, 13.5 | 1.20, 17.9 | 0.61 / 0.71 / 1.63; 47 | 1.80 / 0.50 / 2.69; 48 |
| never works at its own point | 0.73, 11.4 | 0.77, 15.2 | 0.55 / 0.41 / 1.12; 41 | 1.84 / 0.60 / 1.95; 43 |

Keeping to a dear point is the slowest when all are healthy. Never using it takes 25 to 30% less CPU on traffic and is no slower when healthy, but it is then
just late tiles run twice. Insuring had the best worst times under impaired traffic, by about 0.6 s in one noisy run, and did not win the single job.
So the evidence that insurance pays for its CPU is weak; it stays because a stalled worker is then passed without first being noticed.

## Against numpy, Dask and the yardstick

At 616449f, quiet, 16,000 x 16,000 x 60,000, every entry checked: five rounds in turn, and three for uniform values, which need two primes.
`benchmarks/README.md` at 9484253 has the commands, and `benchmarks/results/one-machine/` every run.

| median, worst | warm, s | cold, s | warm, CPU-s | uniform, s | uniform, CPU-s |
| --- | --- | --- | --- | --- | --- |
| default | 2.26, 2.86 | 2.59, 3.84 | 62.0, 78.1 | 4.15, 4.24 | 120.4, 124.8 |
| `split_both` | 3.93, 4.11 | 4.37, 4.52 | 112.0, 118.6 | 7.67, 8.14 | 235.0, 249.0 |
| uncoded | 2.18, 2.49 | 2.38, 2.42 | 59.3, 63.8 | 4.05, 4.23 | 117.9, 121.6 |
| A·Aᵀ | 1.27, 1.38 | | 35.2, 37.8 | | |
| numpy, float32 | 20.67, 21.07 | | 643.4, 648.5 | 20.36, 20.45 | 635.3, 637.3 |
| Dask | 18.18, 18.70 | | 470.5, 481.5 | | |
| 1,000 x 1,000: default | 0.15, 0.19 | 0.20, 0.22 | | | |
| 1,000 x 1,000: uncoded | 0.14, 0.15 | 0.17, 0.21 | | | |
| 1,000 x 1,000: numpy on one core | 1.33, 1.44 | | | | |

| goal | ratio of medians | in the worst round |
| --- | --- | --- |
| warm: 2x as fast as numpy, 2.5x as Dask | 9.1, 8.0 | 7.2, 6.4 |
| cold: faster than both | 8.0, 7.0 | 5.4, 4.7 |
| at most 1.35x the yardstick's CPU; uniform | 1.05; 1.02 | 1.22; 1.09 |
| `split_both`: at most 2.7x its CPU; uniform | 1.89; 1.99 | 1.96; 2.11 |
| `split_both`: 1.2x as fast as numpy; uniform | 5.3; 2.7 | 5.0; 2.4 |
| A·Aᵀ 1.7x as fast as A·Bᵀ | 1.78 | **1.61**, and 1.65 in another |
| 1,000² no slower than numpy on one core | 8.8 | 6.0, cold |
| the kernel at 85% of MKL's int8 rate (2,000², a busy Xeon) | 311%; uniform 169%; **coded shares of many blocks 14 to 93%** | 298%; 165% |

MKL is timed on the Xeon because on the EPYC it does only 18 G multiply-adds a second, which would be no yardstick. The default's worst runs were
the first on a fresh machine, [which waits for its memory](slow-runs.md).

**The yardstick wins on a healthy pool**: by 4% in time and in CPU when warm, by 8% in time when cold, and by 5 to 15% on the small job. Repeating one pair again and again
shortly before, it won by 8 to 9% in time and 8 to 14% in CPU, so read the gap as 4 to 14%. Most of it is the insurance.

### Earlier rounds, and what was wrong with them

| warm, each run's seconds; median CPU-s | default | uncoded | A·Aᵀ | |
| --- | --- | --- | --- | --- |
| f9ad461 | 4.78, 5.25, 2.80; 76.7 | median 2.70; 66.3 | median 1.66; 47.1 | probably [the workers' caches being flushed](slow-runs.md) |
| 306ee0c, a contended host | 7.71, 2.68, 2.39; 72.5 | 4.31, 3.39, 3.58; 82.1 | 1.74, 2.16, 1.59; 47.1 | no win: [the planner cut the yardstick badly](cost-model.md). [A·Aᵀ gained only 1.54x](half-a-table.md) |

### Two more figures, at 306ee0c

`benchmarks.kinship_against_plink2`, two cohorts of 16,000 x 60,000, upload included: 12.8 s against plink2's 54.2 s (36.1 s pro rata), with the same 673 pairs. That is one
round; in a second, which was stopped during plink2's turn, kinmul took 11.5 s.

`benchmarks.frozen_nodes --samples 20000 --markers 16000 --set worker.cache_bytes=120000000`, once: 16 x 16 of 300, 44 nodes frozen with 1 of 20 stripes done, exact in 58 s.
The coordinator took 1.86% of the CPU and carried 0.07% of the bytes. **The store sent 4.08 copies of the input, not under three.** The caches were smaller than the
160 MB of input, and the figure also counts any chunk of the table that was read twice; we did not find out how much each explains.
