# N2693: A matrix's frequencies and weights count against no quota

Status: open. Found by a testing model.

**How it showed.** A user ran three matrices of four samples at a million markers, each with other frequencies and weights. Her stored bytes grew by about 250 for each job, while the ledger was given 16 MB for each.
So a user within her quota can fill the ledger's disk: a thousand such jobs take 16 GB. An array of 60,000 markers takes 1 MB a job.

**Cause.** The lists lie in the job's row, because a lost tile must be computed again from them. They go when the job has been deleted and forgotten. A user's total counts only cohorts and tables.

**What a fix needs.** The triggers that keep each user's total must add the lists' length until the job is released, and `accept` must test it. That takes a migration. Adding it to `table_bytes` would not do, since that is
the job's room in the store, and becomes the table's real size when the job ends.
