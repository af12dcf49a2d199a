# PCA on the pool

**The problem.** 200,000 x 60,000 took 125 s on 30 cores, and should take 30 s on 600 one-core workers, with 2 ms round trips and 200 MB/s for each machine of eight.
Eight of the ten components have no structure and lie 0.04% apart, so it needs over a thousand columns, each in two steps.

## The floor

| for the whole job | [the first design](jobs-of-several-steps.md) | now |
| --- | --- | --- |
| columns | 1,650 | 1,320 |
| products, if all 600 cores shared them | 1 s | 1 s |
| into a leader, for its sketch | 3 GB: 15 s | 0.2 GB: 1 s |
| into a leader, as replies | 15 GB: 76 s | 2.3 GB: 12 s |
| a leader's own algebra | about 25 s | 13 s, measured before the last change |

So a leader is the limit, and not the products. Its link and its core each need about 13 s, and they overlap only if something else is under way.

## Designs

| | why not, or why |
| --- | --- |
| Search on the markers' side, with both products fused at each holder | The leader would never see a sample. But the correction for missing calls has no form there, and rounding between the products is not linear, so it cannot be coded. |
| Form ZᵀZ once | About 5 s on paper. It needs the transposed cohort, and has the same trouble with missing calls. |
| A team of leaders, each with a band of the vectors | 21 s on paper, since the markers' vector is not divided. Every member is a straggler for its team, and the bits would depend on the bands. |
| Fewer bits in late steps | Gaps of 4 · 10⁻⁴ need all 24 until the vectors have emerged. We reckoned a gain of 10 to 15%. |
| Start from a subsample | It shares only the components with structure, and those take five passes. |
| **Keep whole leaders, take their bytes away, and overlap the rest (chosen)** | Only this one was built. Its rule of trust is unchanged. |

## Each change

Columns until convergence, on a diagonal matrix with the spectrum of 20,000 x 60,000, as the mean of three:

| lanes x width | basis | columns | |
| --- | --- | --- | --- |
| 1 x 12 | 192 | 1,064 | before |
| 1 x 4 | 96 | 632 | nothing overlaps |
| 2 x 2 | 96 | 612 | the kernel takes four columns at a time |
| 2 x 4 | 72, 96, 144 | 1,136, 960, 864 | **chosen**, with 136, so that a million samples fit 1 GB |

Ten times the tolerance saved only 6%, so it stayed. Eight vectors find at most eight equal eigenvalues, so if that many are alike the search is repeated wider.

- **Numbers travel packed**: 24 bits in place of 32, and sums about 32 in place of 64.
- **Calls use open WebSockets**, since a step has 60 for each leader. Their gain was not measured by itself.
- **Thin matrices go down a binary tree in pieces**, and enter each machine once. **Two wrong guesses** about when to pass a relay. A time from a fixed rate is too short on slower links: at 50 MB/s a step
  waited 112 ms where we reckoned 60, we think because holders all turned to the leader. A time learnt from earlier steps would learn a slow relay's pace. Now a holder moves on when no piece has come for a while.
- **Narrow blocks made the missing calls as slow as the rest**, since their loop took 16 columns. Cells of 14 entries without a branch took them from 15 or 26 ms to 3.7 for 3 · 10⁸ genotypes with 1.2% missing, beside 25 for the dense product.
  Fetching ahead evenly took a spare's dense product from 62 ms to 37.
- **Rounding and centring in C** took about a millisecond for four columns of 60,000. numpy had taken four.
- **Blocks have two dimensions.** Each band costs the leader sums for all markers, so groups now share a band: 2 bands of 3 groups in place of 4 of 1. That gained 5% in the simulation, and needs the next change.
- **Holders trade slices.** A share over samples has a few markers of every row, and reading the band for it took 8.8 s on real machines. Its neighbours now cut it from the rows that they hold. No hash vouches for a slice,
  so a wrong product of a traded share accuses nobody, and only makes the band read for itself.
- **Idle workers make the sketches**, from a seed. A slot's holder and its helpers for the leaders are all on different machines. If a check fails, the leader first sketches the band itself, and starts again if that differs.

## Stragglers

Coding had shown no gain, since a spare takes 2.4 times as long as a block, and so was itself the straggler. Each is now divided among three workers. One is asked for each late block, and only until an idle worker has made that block's share.
A large pool has four leaders, on machines of their own.

`benchmarks/pca_simulated.py` runs the real requests and tree on modelled links and cores. It showed that spares passed sound holders by a hair, which were then doubted, so that spares were asked again: 1.22 and 1.13 times the healthy time for 150 steps.
Counting only real misses made that 1.04 for both. Seconds for all 660 steps, without the start:

| simulated | healthy | a changing 5% of the machines impaired, seeds 1 to 3 |
| --- | --- | --- |
| coded | 28.0 | 28.2, 28.3, 28.3 |
| uncoded | 27.9 | 36.5, 47.9, 74.7 |

The model is hopeful: for the run on 152 workers below it gives 47 ms a step, and that took 76, though with slower lists and the first tree.

## Measured

**152 one-core workers on 19 machines**, by `benchmarks/pca.py`, once: **62.5 s** until read, of which 12 were the start. A step took 20 ms of algebra, 122 of waiting and 6 of checking, with two under way.
That was before the cells, the second dimension, the slices and the last tree, and **the present code has not been timed at that size**. Through `benchmarks/slow_links.py`, 24 namespaces gave the same bits healthy and impaired, but a busy host drowned their times.

**One machine of 32 cores with AVX2**, 20,000 x 60,000 from file to file on new data each time: 16.1, 14.6 and 14.7 s, against 75.6, 60.3 and 49.9 for `plink2 --pca approx` with OpenBLAS. The host was busy in the first two,
so **it is 3.4 times as fast, and the aim of 5 is missed.** The products' floor is 2.8 s, and reading, uploading and writing take 2.7.

Steps came 31 ms apart while leaders also held blocks, and 25 once they were the spares, got whole matrices in place of pieces, and rounded in C. A leader's 6 ms of algebra lasts 14, and its 2 ms of checks last 9.
The machine switched threads 1,100 times a step, and they stood in its queues for 45 s although half of the cores were idle. Leaders with a machine to themselves showed none of that.
We think that a leader's threads hand the interpreter's lock to and fro, and wake behind a product each time. The next thing to try is all of a small step's work on one thread.
