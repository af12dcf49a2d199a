# N1132: Small jobs can wait behind larger ones, after 50,000 jobs beside one long job or behind a job that far outlasts its forecast

Status: open. Found by a reviewing model.

**How it shows.** In the ranks (P36). These are what [N370](N370-tiny-jobs-pay-for-anothers-batch.md) and [N382](N382-a-narrow-job-is-not-passed.md) left. Every job still ends.

**Cause.** A submission adds up at most 50,000 of its researcher's jobs. And a rank is fixed at acceptance, so a job that takes over 40 times its forecast goes before all later ones.

**Fixed in part.** The limit was 200 jobs. Beyond that, a second query now adds up to 50,000, but only if the sum could change the rank. It costs that submission one row for each job.
The last test of `tests/ledger/test_precedents.py` shows this. To have no limit, the ledger would need a running total of each user's work.

**Tried for the second, and not kept.** If the clock stands at the start of the job in service even when that is overdue, the tiny job passes, and all tests of fairness hold.
But only the real time ends a large job's wait whatever others do. With that change, a researcher who reuses 40 tables between two jobs still went before it after thirty years.
A sound fix needs an owner that moves its job's rank as the work turns out larger. That was not built.

**Test.** `tests/open_bugs/test_long_waits.py`.
