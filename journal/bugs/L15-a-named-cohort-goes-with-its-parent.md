# L15: A filtered cohort that was stored under a name is deleted with its parent

Status: fixed. Found by a reviewing model.

**How it showed.** A filtered cohort was gone although nobody had asked to delete it, in four ways. A newer cohort took its name, and the parent was deleted later. It was completed or renamed at the moment of the parent's deletion. A slower run of the same filter was refused, and deleted the upload that both had shared. Or a later filter without a name returned it as a scratch copy, which the user then deleted.

**Cause.** The deletion took every child whose name was empty, and listed those before it locked anything. The key by which a filter finds its earlier copy stayed when the copy was named. A client gave up an upload by the call that also deletes cohorts.

**Fix.** The ledger records that a cohort has lost its name, and only copies that never had one go with the parent. A deletion takes the user's lock first, as naming and completing do. Naming a derived cohort clears its key, and a slower run that finds its upload named makes a copy of its own. Clients give up an upload by `DELETE /v1/uploads/{id}`, which leaves a completed one alone.

**Cost.** The ledger has a new column, `cohorts.lost_name` (migration 095). An older ledger did not record lost names, so every nameless derived cohort whose name or sharing was ever changed now outlasts its parent. Filtering again after a rename stores a second copy. A client of an earlier version still gives up an upload by the old call.

**Test.** `tests/ledger/test_derived.py` holds a rename and a completion in mid-transaction while the parent is deleted, and covers the lost name, the key and the migration. `test_a_slower_run_of_the_same_filter_neither_deletes_nor_returns_the_cohort_that_was_named` in `tests/client/test_stored_filters.py` covers the client.
