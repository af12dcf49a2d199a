# N1923: A matrix with missing calls is indefinite, and nothing says so

Status: fixed. Found by a testing model.

**How it showed.** With 0.5% of the calls missing, the lowest eigenvalue was −0.005, and rrBLUP's `mixed.solve` stopped.

**Cause.** Each entry is a mean over other markers, so the matrix is no product of a matrix with its transpose.

**Fix.** The numbers stay. The command, `.grm.json` and Python's description of the matrix say that the matrix may not be positive semi-definite, and what to do.

**Test.** `tests/cli/test_undefined_entries.py`.
