# N2957: A haploid array gets the doubled matrix

Status: fixed. Found by a testing model.

**How it showed.** `kinmul grm strains.npy --chr-set -14` gave a mean diagonal of 2, where the same calls in a `.bed` gave 1. PCA's eigenvalues were doubled too, and KING was not refused.

**Cause.** The coordinator looked for the declaration only in a cohort with marker labels. It lies in the steps, which every cohort has.

**Fix.** It looks in every cohort. Being haploid is part of a result's key, so the doubled matrix is not reused.

**Test.** `test_an_array_that_is_declared_haploid_gets_the_files_matrix_and_no_kinship`.
