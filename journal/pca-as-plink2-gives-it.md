# PCA as plink2 gives it

*The limit of 5,000 samples is lifted by [PCA of the whole matrix](pca-of-the-whole-matrix.md).*

**The problem.** Components were to span those of plink2's exact `--pca` to 10⁻⁴. Two cases missed that, and their limits had been widened: real people with 1% of their calls missing, and inbred lines.
Both were worse than they looked. We drew 460 small cohorts with a gap after their last component: admixed or inbred, with rare alleles, and with up to 8% missing at random or by batch.
Against a dense float64 reference, **247 erred by over 10⁻⁴**, some of them wholly. All but 4 of those had missing calls.

## Missing calls

plink2 divides each pair's sum by that pair's own number of markers. We divided by the markers and both call rates. The difference is the entrywise product of two matrices of full rank, so no thin product gives it.

| option | outcome |
| --- | --- |
| correct with the top components, or with the main patterns of missingness | On paper. Noise times noise is left, about f/m for a missing share f, which is 10⁻⁴ at the usual gaps. Relatives leave more. |
| have the holders multiply by Zᵀ itself, a block at a time | On paper. The leader would send n·m numbers: 1.8 GB at 5,000 x 60,000. |
| run a relationship matrix first, as a second job | It would scale furthest, but a request over HTTP is one job, and the matrix would need a home. |
| **each leader works the difference out itself (chosen)** | It calls the relationship matrix's kernel. By that kernel's rate it takes 10 core-seconds at 5,000 x 60,000. Two leaders must agree, as for all their algebra. |

The search still multiplies the product by steps, and adds only the difference, so float32 is enough for that. The cost grows with the square of the samples, and the bits may not depend on the pool. So it stops at 5,000 training samples,
where plink2 itself suggests `approx`. **Beyond that the aim is missed**, and the command and the provenance say so. At 5,500 x 20,000, against plink2's matrix:

| missing | the two components with structure | all ten |
| --- | --- | --- |
| 1% at random | 1.5 · 10⁻⁶ | 1.4 · 10⁻³ |
| half of the people lack the same 2% | 5 · 10⁻³ | 1: some component is another one |

The reference there was our own count of the pairs, with the limit lifted.

## Weak components beside strong ones

| change | cohorts over 10⁻⁴ | jobs that fail for a residual over 10⁻⁴ |
| --- | --- | --- |
| before | 247 | 5, under the widened limit |
| count the pairs, and set strong vectors aside | 1 | 8 |
| repeat a doubtful search with finer rounding, and count with 23 bits in place of 16 | **0** (worst 4 · 10⁻⁵) | 3 |

- The old search began anew from its best vectors, but first made them orthonormal by the eigenvectors of their Gram matrix. That is nearly the identity, so it mixed strong and weak ones again. Now the strong ones stay as they are.
- **A wrong guess:** that rounding is white, so that a 1/√n part of it lies along the first component. Inbred lines have many equal entries, which are all rounded the same way.
  So no formula decides any more. The measured residual does, and over 2.5 · 10⁻⁵ the search is repeated with 47 bits. That triples its time.
- The three failures have a first eigenvalue over 6,000 times the last. We put that down to storing the vectors as float32, whose rounding counts so many times in a residual. The job says so, and asks for fewer components.

Of 564 new cohorts, none erred by over 3.4 · 10⁻⁵, where 283 had been over 10⁻⁴, and three failed in that way. The tests now hold real and simulated people against plink2 itself at 10⁻⁴, with up to 10% missing and with two merged arrays.

## Stored results

A lost tile is computed again, and must have the same bits. So a plan names its `version`, one without is version 1, and that still runs: it is a subclass of the new search, and its recorded bits are tested. `verify` reads the version too.
