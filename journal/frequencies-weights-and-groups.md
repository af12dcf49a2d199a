# Frequencies, weights and groups: one mechanism for the matrices that people go on to use

**The problem.** A testing model did four real jobs as a newcomer. The breeder's ended in numpy, since rrBLUP refused our matrix and we had neither base
frequencies nor weights. The mixed-model study needed 22 jobs of nearly the same arithmetic. Between two cohorts we had only KING or the raw product.

## One formula

[The standardised matrix](the-standardised-matrix.md) was already a sum of nine rounded terms for each marker, and the terms already came from a table of counts.
So every option changes only that table, or which markers a product is over:

| option | what it changes |
| --- | --- |
| two cohorts | The counts are the sum of both. Each cohort's are stored beside it, so deleting B leaves nothing of it under A. |
| `--read-freq` | A frequency *p* is the counts of one sample with 2*p* copies. The formulas of the terms stay as they were. |
| `--missing mean` | A missing call's terms were always 0. Only the product that counts each pair's markers goes. |
| `--weights` | The terms are multiplied. With missing calls, a further sum of terms gives each pair's weight. |
| groups | Each group has its own products, over a copy of its markers. Leaving a group out is an exact subtraction of integers. |

Today's matrix is the case without lists, and has the bits that it had. The code, the decoder, the audit, the spans of markers and the screen needed no new case.

## Where the lists live

A list of 60,000 frequencies has 480 kB, and cannot be computed again as the counts can.

| option | why not, or why |
| --- | --- |
| In the plan, like PCA's training set | Every poll and every list of jobs reads the plan, and the provenance holds it whole. |
| In a temporary cohort, like PC-Relate's model | A job has two cohorts, and a matrix between two with given frequencies would need three. |
| In the store, like the counts | Backups leave those out, and a repair may use another copy of the cohort. |
| **In a column of the job's row, with their hashes in the reducer** | Chosen. Backups, reuse, repair and takeover need no change. The owner sends them with the plan. |

The price is a limit of 2²⁰ markers, and that each worker of a job is sent the lists by its owner. One assignment holds at most 32 MiB of them, or a few such
jobs would overflow its message. The reducer also has each file's name and hash, so a renamed file costs a new computation.

## The error bound

Let W be the sum of the weights of the N markers that count, after scaling all by a power of two. Each weighted term is rounded to 2⁻²³, so the sum is off by
at most N·2⁻²⁴, and the entry by N·2⁻²⁴ / W. **The scale is chosen so that W ≥ N for every matrix of the job,** and the checkers test that. The bound then holds for
weights of any range, 10⁻³⁰⁰ beside 1 included. VanRaden's terms are divided by the least of the matrices' mean variances, so each matrix is only ever scaled down.

The floats add at most 2⁻⁴⁸·τ, where τ is the largest term without its weight, since a weighted mean of errors is at most the largest. That allows 32 roundings.
There were 13. A given frequency adds three, the weight one, the weighted mean variance three, and the divisor three.

With `--missing pairwise`, each pair has its own W, which is itself a sum Ŵ of rounded weights. For the computed entry Ĝ, the error is at most
N·2⁻²⁴·(1 + |Ĝ|) / W, and W ≥ Ŵ − N. So **N·(2 + |Ĝ|) ≤ Ŵ** is enough, and maker and checker both test it for every pair.

| for a pair that shares only light markers | why not, or why |
| --- | --- |
| Scale by the smallest weight, and refuse a range that does not fit 61 bits | Squared effects span 10¹², so an ordinary input would be refused. |
| A group of products for each range of weights, added in floats | Right for any input, but each range takes its own limbs in every tile. |
| **Up to 20 spare bits, and a job that fails with its reason if a pair needs more** | Chosen. It takes a pair whose shared markers have about a millionth of the mean weight. |

## A matrix that is semi-definite by its formula was not so by its bits

The first test of `--missing mean` found an eigenvalue of −3·10⁻⁷ among 300 samples. A centred matrix has the eigenvalue 0 for the vector of ones. Rounding the terms
shifts all entries alike by about 10⁻¹⁰, and that eigenvalue by the samples times as much. rrBLUP stops at −10⁻⁶. From the counts of 40 simulated cohorts each:

| samples x markers | that eigenvalue | under −10⁻⁶ | with 2⁻²⁷ added to each term |
| --- | --- | --- | --- |
| 10,000 x 50,000 | −1.9·10⁻⁶ to 2.6·10⁻⁶ | 4 of 40 | 7.1·10⁻⁵ to 7.6·10⁻⁵ |
| 10,000 x 7,000 | −4.1·10⁻⁶ to 3.6·10⁻⁶ | 11 of 40 | 6.7·10⁻⁵ to 7.7·10⁻⁵ |
| 40,000 x 50,000 | −7.2·10⁻⁶ to 5.8·10⁻⁶ | 15 of 40 | 2.9·10⁻⁴ to 3.0·10⁻⁴ |

So the option would have failed at its one purpose, only for large herds, and only now and then. Four more bits would cure it too, but take a second limb. Adding 2⁻²⁷
to each term adds a semi-definite matrix, costs nothing, and raises the declared error from 6.1·10⁻⁸ to 6.9·10⁻⁸. It is a remedy for that one direction, and no
proof that the stored matrix is semi-definite. **A standardised matrix without any of the new options keeps its bits, and so can still have that eigenvalue.**
`--missing mean` gives the lifted one for complete calls too.

## Groups

| option | why not, or why |
| --- | --- |
| A job for each chromosome, added up by the client | Nobody would check or store the matrices that are used. |
| Terms of zero outside the group | The kernel skips them, but still has work for each marker, 22 times over. |
| **Copy each group's markers side by side** | Chosen. `reorder` existed for the screen. Each pair's markers are then counted by the plain kernel. |

A tile holds all the matrices, so the client writes all files in one pass, also GEMMA's text. The check slices its sketches to each group's range of markers.
Sparse matrices of groups, and groups between two cohorts, are refused: we know of no program that takes them.

## The plain kernel

VanRaden's matrix between two complete cohorts takes the plain kernel, and is exact. With missing calls at their mean it does not, because a missing call then
stands for a number that differs from marker to marker. It would be one plain product, and two sums of terms whose left side has only the missing calls.
Milliseconds on one busy Zen 5 core, at 60,000 markers with 1% missing:

| tile | by terms | plain | one sum over the missing calls | plain and two of those |
| --- | --- | --- | --- | --- |
| 1,024² | 1,786 | 152 | 352 | 856 |
| 2,048² | 6,296 | 394 | 988 | 2,370 |

The kernel of terms builds its tables however short the lists are, so that gains 2.1 to 2.7 times, and not 14. It was not built. Given frequencies and groups could
take the plain kernel if no call is missing, with each sample's totals in fixed point. That was not built either.

## The times: all three aims are missed

`python -m benchmarks.matrices`, on 32 cores of an EPYC with six workers, at 10,000 x 60,000 with 1% missing. The two versions ran in turn.

| seconds | until accepted | job | download and writing | all | the job's CPU-seconds |
| --- | --- | --- | --- | --- | --- |
| one matrix without a chromosome, 5be2bace | 2.0, 2.1, 3.5 | 6.0, 6.0, 8.6 | 1.0 to 2.0 | 9.1, 9.2, 14.1 | 106 to 131 |
| the same now | 2.1, 2.3 | 6.1, 6.3 | 1.0, 1.4 | 9.2, 10.0 | 101, 103 |
| all 22 by `--loco` | 2.2, 2.6 | 73, 83 | 30, 36 | 105, 121 | 603, 656 |

**Writing aside, `--loco` is 2.1 to 2.4 times as fast as 22 commands, and the aim was 10.** Its products have the multiply-adds of one matrix, but the job takes six
times the CPU. We had reckoned only with the products. The job also packs 44 products for each tile, and reduces, compresses, restates and syncs 44 layers of
float64 on two machines. The planner cuts tiles of 256² or 384² for that, instead of 512². The job kept only 8 cores busy. **It was not profiled,** so we do not know
the shares of those steps. The first things to try are storing each group's sums and not the 22 matrices, and counting the pairs' markers only once in a tile.

**`--missing mean` at 40,000 has no figure.** Its one run, together with a round of `loco` and with numpy, passed its limit of 280 s and printed nothing. By the
kernel's rate above it cannot reach 5 times numpy. The default matrix is as fast as it was, so it is still not at twice plink2's speed. plink2 was not timed again.

## The marker files

`variants` wrote 153 forms of the three files. None changed a frequency or a weight in silence. R's quotes and a heading in lower case were refused, and are now read.
A group "other." became a group of its own, and is now refused. A third column stays refused, since "ID position weight" would otherwise be misread.

## rrBLUP and GEMMA

We ran the manual's steps for both programs once, on the 379 real people with 2% of their calls removed at random, and with random phenotypes.

- rrBLUP 4.6.3's `kin.blup` took the matrix of `--method vanraden --missing mean --read-freq`, and gave 379 breeding values. Its own `A.mat` differs from that matrix by at most 3.7·10⁻⁸.
- GEMMA 0.98.5 tested the 5,789 markers of chromosome 21 with `--loco`'s matrix. Its log P values correlate by 0.999998 with those from a matrix that it made itself of the other chromosomes.
