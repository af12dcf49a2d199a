# N2817: `--mind` renumbers samples that have no IDs

Status: fixed. Found by a testing model.

**How it showed.** Rows 10 and 20 of an array were one person, and `--mind` dropped row 3. The result listed 9 and 19, who were strangers. PC-Relate also gave everybody after that row a neighbour's components.

**Cause.** Every writer numbers the samples that it is given.

**Fix.** If `--mind` drops a sample without an ID, the others get their row numbers as IDs. N2823 says how such a cohort is joined with others.

**Test.** `tests/genotypes/test_shifted_labels.py`.
