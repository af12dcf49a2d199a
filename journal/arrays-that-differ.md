# Arrays that differ: VanRaden's divisor, loadings, and small overlaps

Three results were wrong without a word when samples were typed on different arrays. Each had got a warning or a narrower promise before.

## VanRaden's divisor

A pair's sum of (a − 2p)(b − 2p) is now divided by the sum of 2p(1 − p) over the same markers. Dam and calf across two chips get 0.49 for 0.50, where they got 0.68.

The divisor is a product of its own, by the path that `--weights` already had: each marker's weight is multiplied by its variance. Both sums get up to 20 spare bits, so that a pair which shares only rare markers still meets
the bound of 10⁻⁷. That makes five products instead of two. With 3 spare bits there would be three, but a failed sample with a few calls at rare markers would then fail the whole job. A pair whose shared markers all have
one allele has no divisor, and is undefined.

The screen's bound divides by a count, so a sparse matrix of this kind is not screened. The bound would carry over with the variance in place of the count, but the recount and both checks would need a third sum. That was not built.

These are seconds for 4,000 x 20,000 with 0.2% of the calls missing, on four workers of a busy machine, three times in turn. `plink2` has the two products and the screen that VanRaden's matrix had.

| | `plink2` | `vanraden` |
| --- | --- | --- |
| whole | 3.9, 2.7, 3.3 | 8.9, 8.1, 9.1 |
| sparse from 0.1 | 1.1, 1.2, 1.6 | 7.1, 9.1, 8.8 |

## Loadings

| tried | new people of the small array's population, where 1 is their own place and 0 the other's |
| --- | --- |
| 0.3.0 | 0.62 |
| no loading where the called training samples do not stand for all | 0.92 |
| and the frequencies moved to where the components are 0 | 1.00 |

**A wrong guess** was that the first step would do. If arrays differ by ancestry, the pairwise matrix is not centred, so the populations lay at −0.033 and +0.047. Projections always have a mean of 0, and no scale mends that.
A constant for each component would have needed a new field in the `.loadings` file. Moving each frequency along its loadings adds the same constant in the old format, so `FREQ` is then not quite the training samples' frequency.

A test of spanning alone, as PC-Relate makes, was not enough either. If a fifth of an ancestry has a marker, its slope is right, but its frequency is mostly the other ancestry's. So the mean of the component is tested too.
A false alarm costs a marker's loading, which loses precision and moves nobody. With calls missing at random, under 1 marker in 1,000 loses it.

**That false alarm was underrated.** A testing model added nine samples of low coverage to 600. Each became a strong component, a marker kept its loading only if all nine had it, and projections were noise.
Counting a component's carriers would not have helped a real group of low coverage. A floor on the markers that are left would have failed two large arrays with a small overlap. What marks an array is that its samples
lack the *same* markers, and the variance of the sums between markers measures how many do. A test now counts only from ten of them. An ancestry of fewer on a small array kept the old fault, so [that rule was replaced](which-markers-an-ancestry-lacks.md).
Two ancestries of 1,000 that lack 2% and 15% of their calls at random, or 2% and 40%, keep all 20,000 loadings.

A minority of 30 at 4,000 markers is still projected 7% too near to the others. That is the shrinking of any projection: its training samples fit their own noise.

## Small overlaps

Let y be the sum of 1 / (shared markers) over a sample's pairs. The noise's edge is about (1 + √y)². For two arrays of 300 that share 20 markers that gives 24, and the job found 22.
The job estimates y from each sample's overlaps with 32 others, which serves the kept matrix too. A component is judged by the y of its carriers.

| rule | why not |
| --- | --- |
| refuse below some number of shared markers | the harm depends on the samples, and on how strong the real components are |
| refuse if the overlaps raise the edge by a quarter | two ordinary arrays that share a tenth of their markers would be refused, although their first components are sound and no remedy is better |
| judge a component by its most extreme sample | that is often a failed sample, and a real component would be refused |
| **refuse a component that is over twice the call rates' edge, and under 1.25 times the overlaps'** | chosen |

That rule first refused a sound PCA with 70% of the calls missing at random. The edge (1 + √y)² holds if all pairs share the *same* few markers. If each pair shares its own, the edge is lower: the noise reached 9, where the formula gave 15.
So the job now fails only if the carriers also share under half of the markers that their call rates predict.

The factor of two is a choice, and not a bound. Below it, noise can still look strong by the manual's 1.25. If every pair is sure to share 62.5% of the markers, the rule cannot apply, and no step is taken.
`--approx` is not tested, since it already fails when samples lack the same markers.
