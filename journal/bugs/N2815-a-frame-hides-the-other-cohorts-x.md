# N2815: A frame without chromosomes hides the other cohort's X

Status: fixed. Found by a testing model.

**How it showed.** After a merge that began with such a frame, kinship counted the file's X, and missed a father and son. So it did beside such a frame with `--mind`, and `--hwe` tested X as an autosome.

**Cause.** Both cohorts got the first one's labels, and the filters looked only at those.

**Fix.** The frame's markers take the other cohort's chromosomes and positions when the two are paired.

**Test.** `tests/genotypes/test_matching.py` and `tests/genotypes/test_shifted_labels.py`.
