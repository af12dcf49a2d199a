# N1132: Small jobs can wait behind larger ones, after 200 jobs beside one long job or behind a job that far outlasts its forecast

Status: open. Found by a reviewing model.

**How it shows.** In the ranks (P36). These are what [N370](N370-tiny-jobs-pay-for-anothers-batch.md) and [N382](N382-a-narrow-job-is-not-passed.md) left. Every job still ends.

**Cause.** A submission adds up at most 200 of its researcher's jobs. And a rank is fixed at acceptance, so a job that takes over 40 times its forecast goes before all later ones.

**Not tried yet.** The first needs a running total of each user's work in the ledger. The second needs an owner that moves its job's rank as the work turns out larger.

**Test.** `tests/open_bugs/test_long_waits.py`.
