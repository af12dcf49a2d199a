# N2861: `verify` forgets `--all-chromosomes` of a projection

Status: fixed. Found by a testing model.

**How it showed.** It refused a right projection onto pruned loadings.

**Cause.** It guessed the option by comparing the file's autosomal markers with the result's, before the loadings had been matched.

**Fix.** A projection leaves X out only if a step records that. Other results still compare the numbers, after all matching, so that another file of the same people may be given.

**Test.** `tests/cli/test_true_statements.py`.
