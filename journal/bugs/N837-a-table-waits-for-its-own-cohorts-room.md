# N837: A table that cannot fit beside its own cohort waits for ever

Status: fixed. Found by a testing model.

**How it showed.** In a store of 100 MB, the table of a cohort of 24 MB was accepted, and could never start (P1).

**Cause.** Admission allowed a tenth of the store for a job's cohorts, whatever their size.

**Fix.** It counts their real size if that is more, with a view's parent and all earlier versions, and refuses the job as `no-room`. An answer that grows beyond that room fails.

**Test.** `test_a_table_that_cannot_fit_beside_its_own_cohort_is_refused` in `tests/ledger/test_room.py`, and the next.
