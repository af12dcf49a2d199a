# N2862: A sparse matrix advises `--missing mean` to become semi-definite

Status: fixed. Found by a testing model.

**How it showed.** PC-Relate refuses that option. The default method took it, dropped the caution, and had an eigenvalue of −0.18.

**Cause.** The caution looked only at missing calls, and the cutoff makes a matrix indefinite too.

**Fix.** Every sparse matrix has a sentence of its own, also if a whole one is saved as sparse.

**Test.** `test_a_sparse_matrix_may_be_indefinite_whatever_is_done_about_missing_calls` in `tests/cli/test_undefined_entries.py`.
