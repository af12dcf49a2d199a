# N610: With missing calls, a large cohort gets the components of another matrix

Status: fixed. Found by comparing with plink2.

**How it showed.** With over 5,000 training samples and 1% of the calls missing, ten components differed from those of plink2's exact `--pca` by 1.4 · 10⁻³, where 10⁻⁴ is promised.
If half of the people lacked the same 2% of the markers, some weak components were wholly different. The command warned.

**Cause.** Each pair's number of markers was estimated from the two call rates, since only that is a product of the genotypes with thin matrices.

**Fix.** [The pool computes and keeps the whole matrix](../pca-of-the-whole-matrix.md). If it has no room for that, the job is refused. `--approx` asks for the estimate.

**Tests.** `tests/steps/test_kept_matrix.py`, and `test_over_5000_samples…` in `tests/steps/test_commands.py`.
