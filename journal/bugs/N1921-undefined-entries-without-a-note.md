# N1921: A matrix has undefined entries, and nothing says so

Status: fixed. Found by a testing model.

**How it showed.** A sample without calls gave a whole matrix a row of NaN, at which GEMMA aborts. A sparse matrix of two panels left out 2,500 undefined pairs, with a duplicate among them. The command, Python and `verify` said nothing.

**Cause.** Only a sparse matrix's diagonal was looked at.

**Fix.** Every read counts the undefined entries, and a warning names their samples. A sparse matrix's tiles [record them](../undefined-and-rescaled-entries.md). Of PC-Relate's sparse matrix and of an earlier one, the warning can only say which samples may have some, and `verify` counts them.

**Test.** `tests/cli/test_undefined_entries.py`, and `tests/reducers/test_undefined.py`.
