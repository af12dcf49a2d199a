# The relationship matrix in one pass

**The problem.** [The first standardised matrix](the-standardised-matrix.md) was no faster on 32 cores than on 8, and only 1.1 to 1.3 times as fast as plink2.
We wanted twice. VanRaden's matrix had also become slower, and was no longer exact.

## Where the time went

Seconds for 10,000 x 60,000 common variants without missing calls, on 32 virtual cores of a Zen 3, with 8 workers. Each column is the second job of a new cluster.

| step | before | cheaper checks, counts and writing | one pass |
| --- | --- | --- | --- |
| start the client | 0.5 | 0.7 | 0.7 |
| read the bed file | 1.0 | 1.3 | 1.2 |
| upload | 2.0 | 2.2 | 2.0 |
| count the markers, plan, accept | 1.3 | 1.2 | 1.0 |
| until the last product | 9.6 | 9.2 | 5.5 |
| until the last check | 4.2 | 0.1 | 0 |
| archive the rest, download, write, sync | 3.5 | 2.6 | 2.8 |
| **all** | **22.3** | **17.5** | **13.5** |
| core-seconds of products, with reducing | 164 | 171 | 102 |
| core-seconds of checks | 32 | 11 | 8 |

Reducing and compressing take about 2 ms a tile on each of the two machines, and the product hundreds, so reducing twice costs nothing that matters.

| bottleneck | change | outcome |
| --- | --- | --- |
| The group's two spares made the terms again for every tile, and weighed them in numpy. | The check keeps its terms beside its sketches, and weighs them in C. | Kept. No check waits any more. |
| The reader made two system calls for each row, and the download stalled meanwhile. | Each file has a thread and a buffer. | Kept, for about 0.8 s. |
| Five requests counted the cohort. | One for each worker. | Kept, but the gain is within the noise. |
| The plan uses 6 of the 8 workers. | We tried 12 workers, in two groups. | Only 1 s faster. The plan was left as it is. |
| We guessed that the kernel's tables overflow a Zen 3's cache when all cores are busy. | Eight sizes of table. | A wrong guess: none was clearly faster. |
| The kernel is bound by its loads, and two limbs load 64 bits for each term. | One pass, below. | Kept. |

## One pass

| option | why not, or why |
| --- | --- |
| Pack both limbs into one 32-bit entry, and part them with a shift | Not built. It leaves the rest of the system alone, but takes three operations for each load. We reckoned 1.35 times as fast, and less with rare markers. |
| Widen after a fixed number of markers | Not built. The worst case allows about 20 markers, which is 8 additions for each widening. |
| **Cut each row's list where its own entries could overflow** | Chosen. Each entry's range is known, so no overflow rests on luck, and most lists need no cut. |

The products now have 64 bits, so the grid codes need a third prime. The next one, 65,497, does not serve all the codes that we ship, and 65,479 does.
Terms are rounded to 2⁻²³ instead of 2⁻²⁸, so that they fit 31 bits and the lists stay long. **The declared error therefore rose from 3.7·10⁻⁹ to 6.1·10⁻⁸.** Entries are still
rounded to 2⁻²⁸, and plans that are already stored keep their own rounding and their bits.

Milliseconds for a 512 x 512 tile at 60,000 markers, on one core of a busy Zen 5:

| | AVX2, before | after | AVX-512, before | after |
| --- | --- | --- | --- | --- |
| common | 357 | 208 | 252 | 165 |
| rare, which has a second limb at few markers | 200 | 161 | 168 | 141 |
| a spare's parity, common | 868 | 665 | 663 | 462 |
| a spare's parity, rare | 460 | **534** | 383 | **472** |

A spare's weights make the rarest markers' terms too large for one pass, so its parity became slower there.

## Against plink2

Files to answer, in turn on the same 32 cores, with OpenBLAS for plink2. In every round all entries were within 1.2·10⁻⁷ and the counts were the same.
Every run (`benchmarks/results/one-machine/grm-against-plink2.txt` at 9484253) is kept.

| genotypes | plink2's threads | rounds | kinmul, median (worst) | plink2, median (best) | worst ratio in a round |
| --- | --- | --- | --- | --- | --- |
| common, complete | 32 | 3 | 12.4 s (13.7) | 30.2 s (27.5) | 2.3 |
| common, 1% missing | 32 | 3 | 11.0 s (12.1) | 28.2 s (27.6) | 2.4 |
| rare, 1% missing | 32 | 3 | 11.3 s (11.5) | 28.7 s (27.7) | 2.4 |
| common, complete | 8 | 4 | 11.9 s (16.3) | 19.2 s (16.6) | **1.5** |

**plink2 is faster with 8 threads than with 32 here, and against that the target is missed.** We tried only 8, 16 and 32. More than half of our time now passes outside the job, in
steps that follow one another and keep 2 to 7 cores busy. The next gain would come from downloading tiles while the job still runs.

Few samples with very many markers are still slow: 600 x 1,000,000 took 29.5 s on 8 busy cores, and plink2 8.5.

## VanRaden's matrix

Without missing calls it is again one plain product, centred with integers, but now on the workers, so sparse answers and stored cohorts still work. Its files equal those of
`3f03ce4` in every entry. On 8 cores it took a median of 11.6 s (worst 13.8), against 7.9 s (12.0) for `3f03ce4`; by terms it had taken 2.5 times as long. We did not trace the rest of the gap.
The markers are now counted by two machines, and a stored entry is a whole float64, where the table's entry took under two bytes. Centring on the client would save those bytes, but every
reader of tiles would need a second format.
