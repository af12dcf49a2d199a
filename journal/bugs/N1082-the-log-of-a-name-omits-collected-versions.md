# N1082: The audit log of a name omits the versions that have been collected

Status: fixed. Found by a reviewing model.

**How it showed.** It was the remainder of [N787](N787-the-log-of-a-name-hides-the-uses-of-earlier-versions.md). Bob reads version 2, and Ann deletes that version. A few seconds later, `kinmul audit panel` no longer shows that he did (P47).

**Cause.** Only a version's row said to which cohort it belonged, and the collector removes that row.

**Fix.** A trigger notes the cohort of each version whose row is removed (migration 600), and the log asks both tables.

**Cost.** One small row for each deleted version. One that was collected before the upgrade is listed only under its ID and in the whole log, since nothing says any more whose it was.

**Test.** `tests/ledger/test_lineages.py`, `test_the_log_of_a_cohort_has_the_versions_that_were_collected`.
