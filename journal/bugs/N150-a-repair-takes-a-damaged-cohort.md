# N150: A repair takes a damaged cohort although a sound one is there

Status: fixed. Found by a testing model.

**How it showed.** By reading, and then on a real ledger. Two cohorts had the same genotypes, and the scrub had found the newer one damaged. A lost tile was to be computed from that one.

**Cause.** A repair took the newest cohort with the right digest (`ledger/tables.py`).

**Fix.** It takes one against which the scrub has found nothing, if there is any.

**Cost.** None. Damage that the scrub has not come to yet still fails a repair.

**Test.** `test_a_repair_prefers_a_cohort_that_the_scrub_has_not_found_damaged` in `tests/ledger/test_repair.py`, which failed without the fix. It was not given its ten repeated runs.
