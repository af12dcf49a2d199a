# Making A·Aᵀ take half the time

**The problem.** A·Aᵀ computed 53% of the chunks, yet was only 1.54 times as fast as A·Bᵀ. We wanted 1.7.

**The profile**, at 16,000 x 60,000 on 16 workers of a 32-core EPYC with AVX2. CPU seconds there move by 6% between identical runs.

| | A·Bᵀ | A·Aᵀ | share |
| --- | --- | --- | --- |
| multiplying, CPU-s | 50.6 | 27.4 | 54% |
| decoding | 1.6 | 1.0 | 63% |
| checking | 4.0 | 3.0 | 75% |
| the workers' messages and upkeep | 5.3 | 5.0 | 94% |
| after the last product, s | 0.17 | 0.07 to 0.2 | |

So the multiplying did halve, and all that is paid by the chunk did not: the triangle had 136 chunks of 1,001², the square only 70 larger ones.

| tried | outcome |
| --- | --- |
| **One sketch of a band serves as A's and as B's**; checks that come together wait for one sketch; a check goes to whoever has its sketches | checking 3.0 to 2.0 CPU-s. A chunk on the diagonal still gets two sketches: equal weights would pass any error that is the negative of its transpose (`tests/worker/test_sketching.py`) |
| [Orders over lanes](lanes.md), a cheaper store | A·Bᵀ gained as much, and the ratio stayed at 1.54 to 1.66 |
| Chunks of 767² (231 of them), 1,001² (136), 1,274² (91), **1,534²** (66) | 2.02, 1.56, 1.37 and **1.32 s**, beside 2.42 for A·Bᵀ. One store node took about 120 chunks a second, so small ones queued. At 2,002² the diagonal wastes 12%, and in another run it was 5% slower than 1,001². The planner now also tries three quarters of a side |
| Stripes two bands tall | no gain: the kernel does a little better, but the insured stripes are larger |
| The planner's own first choice with those chunks, 13 x 1 blocks | 1.62 s. That way round the job goes column by column and *ends* with its longest stripes, 0.27 s before the table is done instead of 0.15. A cohort with itself is now always **1 x q** |
| Computing half of each chunk on the diagonal | not built. Each block's piece would need other rows, and a spare's reply is a sum of all blocks |

Together: 1.59 s against 2.89 on a contended host, medians of seven in turn. [The race](race-of-the-codes.md) has the final figures.

Narrow stripes also made the kernel's tables matter, which led to [round three](multiplying-genotypes.md#round-three-waiting-for-memory).
The ratio flatters A·Aᵀ a little: A·Bᵀ spends about a tenth of its CPU on insuring its last two stripes, and a triangle's last two are tiny.
