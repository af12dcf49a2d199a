# N1009: `keep=pairs.unrelated()` keeps relatives if samples share an ID, or have none

Status: fixed. Found by a testing model.

**How it showed.** 55 rows kept all 60 samples. The rows of a plain array took the neighbours in a file with the IDs 1 to n. Also, a line of `.het` did not remove the sample `Smith J`.

**Cause.** The rows were turned into IDs without a test that those mean only them. The line was split at its space.

**Fix.** Both kinds of rows are refused, and a report's line is split at its tabs.

**Test.** `test_an_unrelated_set_chooses_nobody_by_a_shared_or_made_up_id` and the next, in `tests/genotypes/test_identity.py`.
