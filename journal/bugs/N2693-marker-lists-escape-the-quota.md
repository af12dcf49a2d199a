# N2693: A matrix's frequencies and weights count against no quota

Status: fixed. Found by a testing model.

**How it showed.** A user ran three matrices of four samples at a million markers, each with other frequencies and weights. Her stored bytes grew by about 250 for each job, while the ledger was given 16 MB for each.
So a user within her quota can fill the ledger's disk: a thousand such jobs take 16 GB. An array of 60,000 markers takes 1 MB a job.

**Cause.** The lists lie in the job's row, because a lost tile must be computed again from them. They go when the job has been deleted and forgotten. A user's total counts only cohorts and tables.

**Fix.** Triggers add the lists' length to the user's total until the table is garbage, and `accept` tests it with the table's size. They are totalled apart from the store's room.
Counted there, one user's lists could have stopped everybody's jobs beside an empty store.

**Test.** `test_marker_lists_count_for_the_quota_until_their_table_goes_and_take_no_room_in_the_store`.
