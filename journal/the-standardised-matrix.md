# The standardised relationship matrix

*Partly replaced by [the matrix in one pass](the-matrix-in-one-pass.md): the limbs, the times, and the way to VanRaden's matrix of a complete cohort.*
*[Frequencies, weights and groups](frequencies-weights-and-groups.md) extends its error bound.*

**The problem.** GCTA and plink2 divide each marker by its own variance, and skip missing calls pair by pair. We had only VanRaden's matrix, of complete
files, and our documents said that the other could not be had from integer products. It can, if the weights are rounded. We wanted a proven error
under 10⁻⁷, the same code and check as for any product, and half of plink2's time.

## What is rounded

| option | why not, or why |
| --- | --- |
| Round each marker's *weight*, multiply genotypes by byte limbs of it, and centre afterwards | Not built. By our reckoning it takes four limbs, and twice as many products with missing calls. Centring needs a sum for each sample, which the check does not cover, and its error must be bounded through a cancellation. |
| Sort the markers by the digits of their weights, and use the fast kernel on each bucket | Not built. Byte digits leave about 470 markers in a bucket, and that kernel has lost half its speed at 2,000. Missing calls would take three more products. |
| **Round each marker's nine *terms*** | Chosen. Centring and missing calls are in the terms, so the reducer only divides. An entry is a mean of terms, so [the bound](#the-error-bound) is that of one term, for any frequency and any number of shared markers. |

The terms are cut into limbs whose sums fit 32 bits, instead of being summed in 64. That costs the kernel nothing, and each limb is then a product like any other, with the same
two primes, pieces, decoder and audit. A spare passes once over each block of A, so in the default code it takes 2.3 times as long as a grid worker.

## The kernel

Billions of multiply-adds a second on one core, for one limb. A matrix takes two. The Zen 5 machine was busy with other work. The rivals are in `experiments/weighted_products/`.

| design | Zen 5, rare | common | Zen 3 (AVX2), rare | common |
| --- | --- | --- | --- | --- |
| **Lists of the unusual genotypes, over tables of 32-bit terms** | 232 | 136 | 105 | 74 |
| The same with 16-bit entries, at its best sizes; right only for small terms | 313 | 176 | 100 | 74 |
| The four Russians: one entry for each packed byte (inner loops only) | 147 | 158 | | |
| For scale: our byte product, of which the first option takes four or eight | 386 | 386 | | |
| For scale: OpenBLAS in float64, of which plink2 takes one | 40 | 40 | | |

We had expected twice as much of the lists, from two loads a cycle. A loop that does nothing but such loads makes 3.1 to 3.5 billion a second, and the kernel 3.4. No other size of
table did better beyond the noise. The byte product would be 1.4 times as fast on common variants without missing calls on VNNI, and slower in the other cases there.

## Against plink2: the target was missed on complete data

`python -m benchmarks.grm_against_plink2`: 10,000 x 60,000 from a bed file to GCTA's files, in turn on the same cores. In every run the entries were within 1.2·10⁻⁷ and the counts the same.

Debian installs plink2 2.00a3.5 with the reference BLAS. With that, it had done 45% of the matrix after three minutes on 8 cores, and we stopped it. The runs below give it OpenBLAS 0.3.21.

| machine | cores | genotypes | rounds | kinmul, s | plink2, s | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Zen 5, busy | 8 | common, complete | 3 | 18.7 | 23.6 | 1.3 |
| Zen 5, busy | 8 | rare, 1% missing | 3 | 16.0 | 38.4 (35 to 65) | 2.4 |
| Zen 3, quiet | 8 | common, complete | 1 | 26.4 | 29.8 | 1.1 |
| Zen 3, quiet, before the larger tiles | 8 | common, complete | 1 | 25.3 | 30.8 | 1.2 |
| the same | 32 | common, complete | 1 | 27.6 | 30.4 | 1.1 |
| the same | 32 | rare, 1% missing | 1 | 31.1 | 40.3 | 1.3 |

| bottleneck | change | outcome |
| --- | --- | --- |
| On 32 cores the checks took 105 core-seconds, against 11 on 8. Given such a pool, the planner cut 256 x 256 tiles, and a task with terms has work for each marker whatever its size. | The planner counts that work, and allows longer tasks. It now cuts 512 x 512. | Kept. The run on 32 cores that should have confirmed it passed its time limit and left no figures. |
| The products take 68 core-seconds on Zen 5 and 112 on Zen 3. | 16-bit entries, and other sizes of table. | At most 1.3 times as fast on Zen 5, and nothing on Zen 3. Dropped. |
| About 6 s pass outside the job: 3.5 to start, upload and count, and 2.5 to download, write and sync. | Several threads write the files. | 2.75 s against 2.85, within the noise. Dropped. |

**Few samples with very many markers are slow.** 1,000 x 1,000,000 took 46 s on 8 busy cores, and plink2 14. Of those, 18 passed before the job was accepted (36 while each
chunk of 8 rows was counted by itself), and the checks took 25 core-seconds beside 41 for the products.

Two limbs are only 1.7 times as fast as float64 on common variants, so twice plink2's speed needs another kernel. The one idea left is to sum whole terms in one pass, and to widen the sums
before they can overflow. That makes the products 64 bits wide, and the grid codes would need a third prime.

## VanRaden's matrix takes the same way

It is the same sum with other terms, and so gained missing calls, stored cohorts and sparse answers at no cost in code. **But on complete data it became slower:** 16.2 s instead of 6.3 at the size above, on 8 busy cores.
It was one raw product, centred exactly on the client; its declared error in that job is now 3.7·10⁻⁹. To have the speed back, the workers would need each sample's genotypes weighted by the allele counts, as a second way through the reducer.

## Verifying

Freivalds' test on rounded entries sees only an error that stands out of the rounding of a whole row, and cannot tell what a sparse file leaves out. So `kinmul verify` computes
every entry again in float64. That took 38 s on 8 cores for the matrix above.

## The error bound

A term *t* is (a − 2p)(b − 2p) / v. It is rounded to the integer *T* nearest to 2²³·*t*, and cut into signed limbs if any *T* passes 31 bits or a sum could pass 2⁴⁵.
Each limb is one coded and checked product. Two machines each join the limbs, divide by the pair's number of markers *Nᵢⱼ*, and round to a multiple of 2⁻²⁸.

The provenance has `rounding`, whose `error` is this job's bound, and the methods paragraph states it:

    error = 2⁻²⁴ + 2⁻²⁹ + 2⁻⁴⁹ · τ        where τ is the largest |t| of any marker

The first two parts are 6.2·10⁻⁸. With *n* samples τ is under 4*n* for `gcta` and `plink2`, so at a million samples the third is under 10⁻⁸.
A job is refused if they do not add up to less than 10⁻⁷. The roundings of many markers mostly cancel, so real errors are smaller.

**Proof.** Let *u* = 2⁻⁵³, and let a marker have *n* called samples and *s* copies.

1. *The terms.* *t* = (na − s)(nb − s) / (n²v), and n²v = s(2n − s) / 2 for `gcta` and `plink2`. The three factors are integers under 2⁵³, so they are
   exact in float64, and two multiplications and a division follow. For `vanraden`, *v* is a correctly rounded sum of positive numbers that have
   three roundings each, and is divided once. With the two roundings of n²v and the two of the quotient, that is nine. So the computed term is within 10*u*·τ of *t*.
2. *The integers.* Scaling by 2²³ is exact, and rounding moves a term by at most 2⁻²⁴. The limbs add up to *T* exactly.
3. *The sums* are exact. No limb's sum exceeds Σ max|limb| over the markers. That bound is computed for the job (`rounding.bounds`) and is at most 2⁴⁵, and the whole sum is under 2⁶².
4. *The mean* of *Nᵢⱼ* numbers that are each within *e* of their true values is within *e* of its own. **So the bound does not
   depend on how many markers a pair shares, or on how rare their alleles are.** A marker with one allele has terms of exactly 0.
5. *The last steps.* Turning the sum into a float and dividing it add at most 3*u*·τ, and rounding to a multiple of 2⁻²⁸ at most 2⁻²⁹.

Together that is 2⁻²⁴ + 2⁻²⁹ + 13*u*·τ, and 13*u* < 2⁻⁴⁹. ∎

Rare alleles and many markers cost time instead of precision. At 60,000 markers with minor allele frequencies from 2% up, there is one limb.
Rarer markers add a second, which costs about a third as much, since the kernel skips the markers at which it is zero. A million markers take two whole ones.
