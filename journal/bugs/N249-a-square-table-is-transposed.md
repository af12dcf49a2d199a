# N249: A square table is transposed on one coordinator's word

Status: open. Found by a tester.

**How it showed.** A proxy in place of a coordinator's memory turned on a manifest's `transposed`. For two cohorts of 30 samples the client returned the transpose under the right IDs, with no error.

**Cause.** N214 tests that flag only through the table's shape.

**What is left to do.** Let the provenance take each input's digest from the cohort's own row in the ledger, and let the client and the page test that these are the plan's two digests, in the order that the flag gives. That passed its own tests, but touches every download, and has not been run against all the tests that it affects.

**Test.** `tests/cases/a_square_table_is_transposed.py`.

**For users.** If two cohorts have the same number of samples, a bit that flips in a coordinator can give you the transpose of their result, with no error. `kinmul verify` compares a result with your files.
