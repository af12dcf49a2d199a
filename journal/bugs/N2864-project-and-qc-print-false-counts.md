# N2864: `project` and `qc` print false counts

Status: fixed. Found by a testing model.

**How it showed.** `project` said that loadings of 197 samples had 48 left. `qc` of a grown cohort listed its batches as dropped.

**Cause.** The loadings' encoding was described as a cohort, and `qc` took the counts of all steps since the upload.

**Fix.** Numbers that are stored for a job are not described, and `qc` counts only its own steps.

**Test.** `tests/cli/test_true_statements.py`.
