# N2865: A PCA's paragraph claims two machines on one

Status: fixed. Found by a testing model.

**How it showed.** Under `kinmul up` it said that two machines verified every product.

**Cause.** Only the analyses of several steps had that wording.

**Fix.** They say two workers, as the others do.

**Test.** `tests/cli/test_true_statements.py`.
