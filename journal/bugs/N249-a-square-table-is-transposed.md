# N249: A square table is transposed on one coordinator's word

Status: fixed. Found by a testing model.

**How it showed.** A proxy in place of a coordinator's memory turned on a manifest's `transposed`. For two cohorts of 30 samples the client returned the transpose under the right IDs, with no error.

**Cause.** N214 tested that flag only through the table's shape.

**Fix.** The provenance takes each input's digest from the cohort's own row in the ledger. The client and the page test that these are the plan's two digests, in the order that the flag gives.

**Cost.** None.

**Test.** `test_a_square_table_is_not_transposed_on_a_coordinators_word` in `tests/client/test_changed_answers.py` and in `tests/api/test_page.py`. The testing model's case no longer shows the bug.
