# N2860: `verify` forgets `--absent merged` if no site was added

Status: fixed. Found by a testing model.

**How it showed.** It refused a right table of an array and a merged VCF that listed all of the array's markers.

**Cause.** It inferred the word from the counts of what was filled in.

**Fix.** It takes the recorded words. It still infers one for a batch and for results of versions that guessed, since those record none.

**Test.** `tests/cli/test_true_statements.py`.
