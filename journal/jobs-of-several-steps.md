# Jobs of several steps

This is the first design. [PCA as plink2 gives it](pca-as-plink2-gives-it.md) and [PCA on the pool](pca-on-the-pool.md) have what changed.

## The problem

A job was one product of two cohorts. PCA, projection and PC-Relate's regression are many products of one cohort with thin matrices, each made from the last, and half of them sum over
samples. They must keep a product's promises: exact, checked on another machine, the same on any pool, and not held up by a slow worker.

## Who does what

| | for | against |
| --- | --- | --- |
| the coordinator steps, and keeps the vectors | one place | megabytes a step through its loop, and one machine could spoil the answer |
| one leader, and a second machine checks the final residual | cheapest | a residual does not show that these are the *largest* components, and a frozen leader stops the job |
| every worker keeps a slice of the vectors | scales furthest | each inner product is a collective, and a lost worker loses state |
| **three leaders each run everything (chosen)** | no state to save or move; a frozen leader costs nothing | each reply travels three times, and one core's dense algebra bounds a step |

They were compared on paper, and only the last was built. A leader's answer is right if its own machine is, since it checks every product against a sketch that it has made itself from the
chunks. So the owner needs one rule: an answer, a failure or an accusation counts when leaders on two machines give it. Both have then synced the same bytes, which is what "done" has always meant.
The owner holds nothing, so its successor asks again and finds the leaders further on. If two leaders are lost, a new one starts from the first step. That costs at most the job's length,
which is under a minute, so there are no checkpoints.

Holders get no assignment. A request names the cohort, band, point and the checksum of the thin matrix, so any worker can stand in for any other, and equal requests of the leaders are computed once.
Thin matrices spread along a tree of holders, and whoever waits too long for its relay asks the leader.

The answer is a few ordinary segments, and the plan an ordinary `Plan`, so the ledger needed no change. Loadings reach the workers as a second *cohort*, 16 base-4 digits to a number. That is odd,
but it makes them durable, private, counted, pinned and backed up without a line of code. Naming the job that computed them would have tied a projection to a result that expires.

## The code

Chunks hold whole samples, so a coding group takes a band of samples, and each member reads only that. For G·X the band's samples are cut into k ≤ 10 blocks, and for Gᵀ·Y its markers: the code must
lie along the outputs, since a sum of blocks times a sum of inputs cannot be taken apart. Two spares hold the value and the slope at 1 of Σ blockᵢ·xⁱ. Their entries are at most 110, so they are bytes, and
a spare multiplies as many as anybody else. Evaluating at 1 and 2 would fit only six blocks in a byte, and a prime field would need a residue for each of several primes.

## Rounding and bounds

Each column of a thin matrix is scaled so that its largest entry just fits 24 bits (half of that over markers, since the mean, up to 2, multiplies it for the missing calls), and is rounded to the nearest integers,
ties to even. If that would err by over 2⁻¹⁹ of the column's length, the remainder is multiplied too, as another column. Without that rule a singleton's weight, n times a common marker's, would take up to
14 of the 24 bits at 20,000 samples. Sixteen bits would be a third cheaper, but by our estimate leave an error of 2 · 10⁻⁴ at gaps of 0.002. That was not tried.

| sum | bound |
| --- | --- |
| a thin entry, as three signed bytes | 127 · 65,793 < 2²³ |
| 16-bit sums on AVX2 | runs of 32,768 / (256 · the share's largest entry) quartets |
| a slab of 512 terms, one byte; two bytes joined | 512 · 127 · 128 < 2²³; 257 times that < 2³¹ |
| a product of up to 2²² terms; a spare's | 2⁴⁷; 2⁵², so numpy's twin is exact in float64 |
| a sketch with 40-bit weights; its dot products | 2⁶³; 2¹¹⁶, in 128 bits |

Two tests with 40-bit weights pass a wrong product with probability 2⁻⁸⁰. The weights never leave the leader, so one sketch serves every step, and a thousand steps stay under 2⁻⁷⁰.
After a failure the leader multiplies the shares itself until the check passes, and accuses those whose replies differed. If its own product fails too, it gives up and accuses nobody.

Dense algebra uses no BLAS. Vectors are float32, whose products are exact in float64, so fusing changes nothing, and every sum has a fixed order. AVX-512, AVX2 and numpy give the same bits.

## Convergence

On `biobank.py`'s 21,000 x 60,000 with 1% missing, the eigenvalues are 1,024, 541, and then 5.204, 5.178, 5.172 and so on. Errors are sines against a run at a tolerance of 10⁻⁸.

| tolerance | block | basis | passes | columns in all | error |
| --- | --- | --- | --- | --- | --- |
| 3 · 10⁻⁵ | 12 | 288 | 48 | 576 | 7 · 10⁻⁷ |
| 10⁻⁴ | 12 | 288 | 45 | 540 | 4 · 10⁻⁶ |
| 3 · 10⁻⁵ | 8 | 288 | 57 | 456 | 3 · 10⁻⁶ |
| 3 · 10⁻⁵ | 4 | 288 | 84 | 336 | 3 · 10⁻⁶ |
| 3 · 10⁻⁵ | 12 | 144 | 50 | 600 | 4 · 10⁻⁶ |

The block is as wide as the components, so that equal eigenvalues cannot hide one, and the basis has 192 vectors. These rows suggested a looser tolerance. But with one well-separated component the estimate is nearly tight,
and 10⁻⁴ left an error of 6 · 10⁻⁵, so it stays at 3 · 10⁻⁵.

## Two losses of precision

The first tests had no component more than 200 times another. Then some 700 random cohorts were held against a dense reference, and those of inbred lines erred by up to 1.5 · 10⁻³.

- A frequency near 1, as a float32, had lost its rare allele's digits. At 200,000 samples a singleton's weight would have been 1% off. Frequencies are now stored folded. That alone brought the worst error to 2.7 · 10⁻⁴.
- The first block has some of every eigenvector, so its image is rounded in proportion to the *first* eigenvalue. If the wanted ones span more than a factor of ten, the search now begins anew after three passes.

What remains is the thin matrices' rounding, we think. Two of 522 cohorts still erred by over 10⁻⁴ (1.5 and 2.2 · 10⁻⁴), both with a first eigenvalue over 2,500 times the last. Their residuals
could not reach 10⁻⁴ of the small eigenvalue either, so the limit has a second term, 10⁻⁶ of the first.

## Missing calls

plink2's exact `--pca` divides each pair by its own number of markers, and `approx` imputes the mean, which draws a sample with 15% missing 15% of the way to the centre. The first is an entrywise quotient and no product.
Dividing by both call rates is a product, and one more step sets the diagonal right. What is left is the chance overlap of two samples' missing calls. For the 379 Europeans with 1% blanked,
the sine against plink2 is 1.1 · 10⁻⁴, so **the aim of 10⁻⁴ is missed there**. It is met with none or 0.1% missing.

## Speed

On one rented machine of 32 cores with AVX2, by `benchmarks/file_to_file.py --cases pca` and a benchmark that `benchmarks/pca.py` has replaced: three populations at 60,000 markers with 1% missing, and ten components.
Eight of those lie in a tight cluster of families, which is the slow case. plink2 2.00a3.5 had OpenBLAS. With Debian's default BLAS it is far slower, which would be no fair race.

| | seconds | |
| --- | --- | --- |
| 20,000, file to file, six workers | 19.0, 15.9, 16.0 | `plink2 --pca approx`: 58.0, 49.2, 49.6. So 3.1 times, and **the aim of 5 is missed** |
| the same, stored, one run each: coded; with a holder frozen | 16.7; 16.0 | uncoded: 14.0; 15.2, which includes its timeout of half a second |
| 200,000, stored, 30 one-core workers, one run | 125 | 275 steps of 0.41 s, after 11.6 s for sketches and shares. **It has not been run on 600** |

plink2 stops after 11 passes, converged or not, and we took 167 steps. The products took 106 s of CPU, so their floor on 32 cores is 3.3 s, and the job took 13. Two of six workers are spares, and all wait while the leaders round, decode and check.
At 200,000 a leader spends 0.14 s of CPU on a step (its sketch included), beside moving its bytes. So more workers cannot bring that case much under a minute. The next step is to divide a leader's work among the workers of its machine.

Each change by itself:

- **AMX** takes the shares' layout as it is. One Sapphire Rapids core does 500 to 670 G byte multiply-adds a second on a raw share, against 245 with VNNI. A spare's bytes come from memory: 280 against 150.
- **Sorting the missing calls by slab** halved their product's time for spares (17 to 9 ms for 2.4 million). Vectorising it before that had gained a tenth, since it waited for the cache.
- **Checking on all cores** gained nothing that showed: from acceptance to done, 17.3, 16.5 and 14.3 s before, and 17.2, 15.9 and 15.4 after.
- **Spares that rest** until a block takes 1.4 times as long as the others: 15.2, 12.9 and 13.0 s, on another rented machine and together with the fixes for precision, so the gain is not shown by itself.
