# PCA of the whole matrix

**The problem** is [N610](bugs/N610-components-of-another-matrix.md). plink2's matrix is K = S / N, entry by entry, with S = Z·Zᵀ and N the markers that both samples have.
[Each leader counted N itself](pca-as-plink2-gives-it.md), but only up to 5,000 samples.

## Options

Only the last was built, and the others were judged on paper. A share f of the calls is missing, at m markers of n samples.

| option | why not, or why |
| --- | --- |
| Write 1/N as a few terms of rank one, each a scaled thin product | It mends batches, at a whole search's cost for each term. But 1% missing *at random* already erred by 1.4 · 10⁻³, and what chance adds to N has full rank. It couples any two components by about f/m, which does not fall with n, while the gaps between weak ones do. |
| Sum that remainder over the missing calls: for each marker, the pairs who both lack it | Linear in n, but 2·f·n·m² for each vector. With ten vectors that is all pairs' cost at 24,000 samples, for one pass of first order. |
| Search the estimate, and correct with exact passes that keep nothing | Each pass sums all pairs again. Random gaps would need two, one of them to measure the residual. Merged arrays would need many, with a search after each. |
| Make S from the plain product, with markers in a few classes of weight | That kernel is 5 to 14 times as fast. But its error cannot be declared, and it is too coarse for batches. |
| **Compute K once, keep it on the pool, and search that (chosen)** | It is right for any pattern, and the residual is measured against K itself. A pass is one step, and not two. |

So the exact answer costs n²·m/2 terms, as it does in plink2. It needs 4·n² bytes over the whole pool, where plink2 needs 8·n² on one machine. Six workers of 2 GiB take 39,000 training samples.
Beyond a pool's room the job is refused, and names `--approx`. Falling back by itself would make the answer depend on the pool.

## How it is kept right

- Each part has two keepers, on different machines, and a leader takes a product only if their bytes agree. If they differ, a third makes the part, and the odd one is accused.
- Twins sum alternate tiles, and check each other's by Freivalds' test. So each pair is summed once.
- A square of 256² is multiplied in a fixed order, and its sums are rounded to 64-bit integers. So the bits depend on neither the parts nor the threads.
- **These steps were not coded at first.** A slow keeper slowed the job, and a lost one was replaced in twice the time that its part took to make. [A third keeper](#three-keepers) came later.
  That is why up to 5,000 samples each leader still counts for itself, and searches by coded steps.

## Against plink2

At 5,600 x 20,000, with 1% missing at random and half of the people lacking the same 2%, the sine against plink2's exact `--pca` is **2.2 · 10⁻⁶**. The estimate's is 0.996.

Of 711 small random cohorts that were forced this way, one erred by 1.02 · 10⁻⁴, and no other by over 3.6 · 10⁻⁵. It had 35 inbred samples, and rounding K to float32 alone explained it.
No residual shows that, so the job now estimates it from the eigenvalues, and fails over 5 · 10⁻⁵. That takes a first eigenvalue about n times the last.

**It costs twice the time.** Seconds from file to file, for 20,000 x 60,000 with 1% missing, on six workers and 32 virtual cores with AVX2. `plink2 --pca approx` had taken 50 to 76 s on such a machine, and was not run again.

| | three runs | start, upload and writing | making K | search |
| --- | --- | --- | --- | --- |
| exact | 30.3, 29.1, 28.2 | 3.5 | 19 | 6.3, in 190 steps |
| `--approx` | 14.7, 13.9, 13.1 | 3.5 | | 10.4, in 380 steps |

So **the aim of five times is missed**: it is about 1.7 for the exact answer, and 3.6 for the estimate.

- **Making K is near its kernel's floor.** On a busy Xeon with AVX2 a tile's sums take 330 to 490 ms, their check 28 to 43, and their counts twice 11 to 17. Summing on both twins would take 1.8 times as long.
- **The search is bound by its leaders.** Their algebra takes 6 or 7 ms of CPU a step, and lasts 13 to 17. The keepers' products would take 10 ms on all cores, and steps come 34 ms apart.
- **Packing a thin matrix in the thread that made it** spares one of a step's four changes of thread. `--approx` then took 14.1, 13.1 and 12.6 s, which lies within the noise, so it was dropped. The exact runs above had it too.
- Doing a small step's algebra and check on the event loop, or both on one thread, was tried on a host so busy that five of six runs timed out. The sixth had no baseline beside it. That question is open.
- **A wrong guess:** that the kernel's `weighted_product` could make S. It is for small weights, and with 16 bits it took 50 s a tile.

## Three keepers

The default PCA waited for one slow worker ([N1122](bugs/N1122-a-slow-keeper-slows-an-exact-pca.md)). Only the last option was built.

| option | why not, or why |
| --- | --- |
| A parity of the parts | A product is rounded square by square, so it is not linear, and a decoded one would have other bits. |
| Go on with one keeper's reply, and have it confirmed later | The confirmation still needs the part made again, and making is two thirds of the job. |
| Copy a lost part from its twin | The twin keeps only rounded quotients, which Freivalds' test cannot check. Both keepers would rest on one machine. |
| Add a third keeper to each pair | Some workers would keep two parts, and be the slow ones. |
| **Fewer parts, each with three keepers who sum a third of it** | Each pair is still summed once, and any two replies suffice. |

The third copy is left out where it has no room, since refusing would end jobs that ran before. There, and with two slow keepers, lateness adds up: once a part has been waited for as long as it took to make, a stand-in makes it in the background.
A request that was not needed is left to end. So a slow keeper gets no backlog, and a faulty one is caught although it always answers last.

On six real workers, 6,000 x 3,000 took 1.6 s. With one worker slowed to a twentieth it took 1.8 to 2.3 s, in four runs with the same bits.
