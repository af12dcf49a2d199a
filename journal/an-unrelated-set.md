# An unrelated set, degrees of relationship, and verifying a .kin0 file

## The set

It must be at least as large as that of `plink2 --king-cutoff`. The largest is a maximum independent set, so both programs are greedy. Below are the samples kept, summed
over five cohorts of `tests/reducers/families.py`. The bound is HiGHS's, from an integer program given 4 s for each cohort.

| cohorts | cut-off | samples | plink2's rule | keep the least related | the better, family by family | upper bound |
| --- | --- | --- | --- | --- | --- | --- |
| sibships | any | 2,350 | 595 | 595 | 595 | 595 |
| five generations | 0.0442 | 2,625 | 761 | 799 | 801 | 802 |
| | 0.0884 | | 849 | 872 | 872 | 873 |
| | 0.177 | | 1,047 | 1,051 | 1,051 | 1,051 |
| a village | 0.0442 | 2,500 | 686 | 680 | 689 | 699 |
| | 0.0884 | | 913 | 905 | 914 | 926 |
| | 0.177 | | 1,542 | 1,542 | 1,542 | 1,542 |

Keeping the least related sample first is the better rule for pedigrees, but alone it lost to plink2's in eight of the fifteen runs on villages. So both
run on each family. plink2's rule drops the relative of a sample that has only one, or else the sample that has most, and takes the first of equals.
Ours gives the very same samples as plink2 2.00a3.5 in the nine cases that the tests compare, which is what makes "never smaller" a guarantee and not a habit.

The result is within 1.5% of the bound, which does not pay for a solver. A million random pairs among 100,000 samples, all one family, took 28 s.

## Parent and child, or siblings

Both have a kinship of 1/4, and only IBS0 tells them apart. A fixed share of all markers depends on the panel's allele frequencies, so we divide by the number of
heterozygous calls instead. Siblings then have 0.04 to 0.06 in theory, for common variants and for frequencies log-uniform from 0.01, and a parent and child only what errors give. The cut-off is 0.01.
It was tested on simulated families with errors and missing calls, and not on real ones.

## Verifying

Freivalds' test needs the products, and a .kin0 file with a minimum has almost none of their entries. Recounting the listed pairs would be quick, but the
error that harms a study is a relative who is left out. So `verify` counts every pair again with numpy's float32 product. A block of 2,048 x 2,048 over 60,000
markers took 11 s of one core, and 25 s with missing calls. That makes 3 CPU minutes for 10,000 samples, and by extrapolation 4 CPU hours for 100,000.
