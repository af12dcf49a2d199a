# N2481: `verify` ignores `--missing mean`, and `--min` between two cohorts

Status: fixed. Found by a testing model. No released version had these matrices.

**How it showed.** `verify --missing mean` said that a matrix of `--missing pairwise` was right, and printed no other option. `verify cross.tsv --min 0.1` passed a list that began at 0.12.

**Cause.** Both took the provenance's value, although an option that the user gives is to replace it.

**Fix.** The given value counts. `--missing pairwise` still yields to a recorded `--missing mean`, since it is what such a cohort is uploaded with, and `verify` prints that it has taken `mean`.

**Test.** `test_a_matrix_with_mean_calls_is_semi_definite` and `test_two_cohorts_are_aligned_and_saved_in_every_form`, in `tests/cli/test_grm_options.py`.
