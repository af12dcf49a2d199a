# N1981: Every whole matrix with a missing call gives a warning in Python

Status: fixed. Found by a testing model. No release had it.

**How it showed.** With 0.1% of the calls missing, `to_numpy`, `to_pandas` and `save` warned that the matrix may be indefinite. A program that followed the manual stopped under `python -W error`, and other users would have learnt to ignore the warnings that matter.

**Cause.** The fix of [N1923](N1923-an-indefinite-matrix-without-a-note.md) made a warning of a fact that holds for nearly every real cohort.

**Fix.** Python says it where the command does, in the matrix's description: `describe()`, `repr` and a notebook's display.

**Test.** `test_only_a_matrix_with_missing_calls_may_be_indefinite`.
