# N2694: With far more samples than markers, rounding takes an eigenvalue below rrBLUP's limit

Status: fixed. Found by a testing model.

**How it showed.** A matrix of more samples than markers has many eigenvalues of 0, which the rounding of its terms moves. rrBLUP stops at −10⁻⁶. [The lift](../frequencies-weights-and-groups.md) cures only the direction of all ones.
Every entry is still within 10⁻⁷ of the formula. These are simulated cohorts with `--missing mean` and 1% of their calls missing:

| samples x markers | the lowest eigenvalue | how it was found |
| --- | --- | --- |
| 10,000 x 5,000 | above −3·10⁻⁷ | Cholesky's factorisation of a job's result |
| 10,000 x 1,000 | between −3·10⁻⁷ and −10⁻⁶ | the same |
| 10,000 x 300 | above −10⁻⁶ | the same |
| 40,000 x 1,000 | −1.2·10⁻⁶, and −0.9·10⁻⁶ for VanRaden's | from the rounded terms, without a job |
| 40,000 x 300 | −3.8·10⁻⁶ | the same |
| 100,000 x 1,000 | −2.9·10⁻⁶ | the same |

The terms give about −3·10⁻⁸ times the samples for each marker, so the limit is near 30 samples for each marker. A small chromosome of a large herd can pass that. rrBLUP itself was not run.

**Fix.** With over five samples for each marker, a whole matrix's terms and entries are rounded to 2⁻³⁸. That takes a second limb. See [Semi-definite matrices](../semi-definite-matrices.md).

**Test.** `tests/reducers/test_definite.py`, and `test_a_matrix_of_far_more_samples_than_markers_is_semi_definite` in `tests/cli/test_grm_options.py`.
