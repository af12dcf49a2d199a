# N1342: A smaller array's samples are projected too far out, and PC-Relate with `--pcs N` makes them relatives

Status: fixed. Found by a testing model.

**How it showed.** Seven samples in ten had a fifth of the markers. `project` and `pca --train` placed them 3.9 times too far out, and `verify` agreed.
`--pcs 2` then named 85 pairs of strangers siblings. That had been hidden until N1054 let such samples train.

**Cause.** A loading was a sum over the called training samples, so it grew with its marker's call rate. The mean over a smaller array's calls took only the large ones.

**Fix.** The job projects the training samples too. If they miss a strong component by over 5% of its length, or any by half, it fits the loadings by PC-Relate's regression.
The first fix looked only at strong components. A testing model then made strangers siblings with `--pcs 1` in a single population.
`verify` applies the same rule, so it rejects an earlier result of such a cohort, and no earlier PCA over missing calls is reused.
[Placing samples that lack markers](../placing-samples.md) has the options.

**Cost.** In such a cohort, one regression and two more products. With missing calls a leader reserves up to 64 MiB more.

**Test.** `test_the_samples_of_either_array_are_projected_…` and the next in `tests/steps/test_uneven_calls.py`, and `test_a_number_of_components_makes_no_relatives_on_a_smaller_array` in `tests/pc_relate/test_job.py`.
