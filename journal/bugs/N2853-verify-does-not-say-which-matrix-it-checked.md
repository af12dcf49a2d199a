# N2853: `verify` passes a sparse matrix without saying at which cutoff

Status: fixed. Found by a testing model.

**How it showed.** With the cutoff raised in `.grm.json`, a matrix that had lost all its relatives "is right". The method and the group were not printed either.

**Cause.** `verify` takes all three from fields beside the provenance, and only a list of pairs had a `scope`.

**Fix.** The verdict on every matrix, also between two cohorts, names the method, the cutoff and the group that were checked. The field may rightly differ from the plan, since a whole matrix can be saved as a sparse one.

**Test.** `test_verify_says_which_matrix_it_has_checked` in `tests/cli/test_grm_options.py`.
