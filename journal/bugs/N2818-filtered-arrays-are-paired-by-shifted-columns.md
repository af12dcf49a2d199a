# N2818: Two filtered arrays are paired by shifted columns

Status: fixed. Found by a testing model.

**How it showed.** Two arrays each lost one marker to `--geno`, but not the same one. Their kinships were computed over shifted columns, and no duplicate was found.

**Cause.** Nothing recorded which columns a filter had kept of a cohort without labels.

**Fix.** The kept markers get their column numbers as names, so the client and the service compare them like any labels. A hash in the step would have needed a check of its own in both. Cohorts that an earlier version filtered have no such names.

**Test.** `tests/genotypes/test_shifted_labels.py`.
