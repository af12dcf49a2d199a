# Placing samples that lack markers

**The problem.** A sample's place on a component was the mean, over its calls, of its genotypes times the loadings. That is right only if its calls are a fair draw from the markers.
In a cohort of several arrays they are not, since a loading shrinks with the share of the component's carriers who lack its marker. All numbers here are from seeded simulations.

## PC-Relate's own components

[N1340](bugs/N1340-a-minoritys-only-typed-member.md) had been put down to the regression. **That was a wrong guess:** with the true component the regression gave 0.237.

The last column counts strangers over 0.0442 in 30 cohorts of 230 people, with two to five ancestries that mostly go with two or three nearly disjoint arrays.

| a sample's sums are divided by | the parent and child (0.25) | false pairs |
| --- | --- | --- |
| nothing, since the true components are given | 0.237 | 11 |
| its call rate | 0.357 | 21 |
| the loadings' inner products over its calls, which is least squares | 0.235 | 81 |
| the same, with the regression's slopes as loadings | 0.206 | 129 |
| least squares, but no longer than by the call rate | 0.235 | 38 |
| each component's covered share, or the call rate if that is more | 0.235 | 16 |
| **the same along each eigenvector of those inner products** | 0.235 | 16 |

Least squares was built first, and passed N1340's test. Only the random cohorts showed that it magnifies the few loadings of a sample on another array.
Taking each component alone fails if the ancestry lies between two components: a stranger then got 0.055, where the last row gives 0.017.

## `pca`, `project` and `--pcs N`

Here the training samples' places are plink2's, and the others must match them ([N1342](bugs/N1342-a-smaller-array-is-projected-too-far-out.md)). Each row is of 20 cohorts in which 30 to 90% of the samples have a quarter of the markers.

| | error of the projections, beside their length | strangers over 0.0884 |
| --- | --- | --- |
| summed loadings | 1.33 | 66 |
| each over its marker's call rate | 0.24 | 52 |
| each over the share of the component's carriers that are called | 0.25 | 69 |
| each sample's sum over the mean of those shares, which `.loadings` would have to hold | 0.20 | 17 |
| the training samples projected too, which mends only PC-Relate | 1.33 | 6 |
| **the regression's slopes, scaled to the training samples** | 0.23 | 2 |

The slopes change no format, and `project` stays as it is. They are used only if the training samples' own projections miss a strong component by over 5%, or any by half, so that an evenly called cohort keeps its bits and its cost.
