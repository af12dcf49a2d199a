# N1132: Small jobs can wait behind larger ones, after 50,000 jobs beside one long job or behind a job that far outlasts its forecast

Status: fixed. Found by a reviewing model.

**How it showed.** In the ranks (P36). These are what [N370](N370-tiny-jobs-pay-for-anothers-batch.md) and [N382](N382-a-narrow-job-is-not-passed.md) left. Every job still ends.

**Cause.** A submission added up at most 50,000 of its researcher's jobs. And a rank was fixed at acceptance, so a job that took over 40 times its forecast went before all later ones.

**Fix.** Each user has a clock, which a job advances by its work when it is done. It is a column of `totals`, so it needs no lock. A job notes that clock when it is accepted,
and the work that has passed a running job is one subtraction. The query over 50,000 rows is gone.

And at each commit, an owner compares the CPU that its job has really had with the work that its rank stands for. Beyond twice that, it moves the rank to where it would have been if the forecast had been right so far.
The ledger and the next assignments get the new rank. A job that waits has no CPU, so its rank stands still and its turn comes.

**Tried before, and not kept.** If the clock stands at the start of the job in service even when that is overdue, the tiny job passes, and all tests of fairness hold.
But only the real time ends a large job's wait whatever others do. With that change, a researcher who reuses 40 tables between two jobs still went before it after thirty years.

**Not chosen.** Measuring a job by the time for which nothing outranked it would also count waits for links and disks. But a job that was stuck for an hour would then lose its place for two days.
So a job that has had less than a fortieth of the pool's CPU still comes due, as it is promised. A PCA keeps its first rank, since its leaders fix theirs when they start.

**Test.** The last two tests of `tests/scheduling/test_fairness.py`, the last four of `tests/ledger/test_precedents.py`, and `tests/coordinator/test_owned.py -k outgrown`.
They replace the two expected failures, which called `fairness.rank` with a fixed rank and without a sum, and so could not see either fix.
