# N237: A tuple of rows selects something else than in numpy

Status: fixed. Found by a testing model.

**How it showed.** `table[(), :]` gave every row, and `table[(1,), :]` lacked an axis (P11).

**Cause.** The tuple was used as a whole index into the rows' numbers, and not as the index of one axis.

**Fix.** It is now the index of that axis.

**Cost.** None.

**Test.** `tests/client/test_indexes.py`, which fails without the fix.
