# N1125: A fetch for a deleted cohort fails another user's task

Status: fixed. Found by a testing model.

**How it showed.** Two cohorts had the same genotypes, and one had just been deleted. A worker fetched for both at once, and told the second that the store had lost a part of the first (P33).

**Cause.** Fetches are joined by digest, and shared their failure too.

**Fix.** A loss counts only for the cohort that it was fetched for. The others fetch their own copies.

**Test.** `test_a_deleted_cohort_does_not_fail_the_fetch…` in `tests/worker/test_fetching.py`.
