# N2856: The default matrix of complete calls has an eigenvalue under rrBLUP's limit

Status: fixed. Found by a testing model.

**How it showed.** A herd of 10,000 at 2,000 markers had an eigenvalue of at most −1.5·10⁻⁶.

**Cause.** Rounding shifts all entries alike, which moves the zero eigenvalue of the vector of ones. Only plans with lists or `--missing mean` lifted their terms.

**Fix.** Every new plan in which all pairs have all markers does. See [Semi-definite matrices](../semi-definite-matrices.md).

**Cost.** Such a job needs protocol 21, and no earlier one is reused.

**Test.** `tests/reducers/test_definite.py`.
