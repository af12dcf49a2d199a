# N2954: A deleted job's weights stay on the ledger's disk

Status: fixed. Found by a testing model.

**How it showed.** A user ran `grm --weights`, deleted the job and was erased. Nine periods of `policy.erase_within_s` later, her weights and their file's name were in the ledger's files, and in a new backup.

**Cause.** A deleted job's row stays for a day, to refuse a late copy of its submission, and it kept all its columns. The table `jobs` was never rewritten either.

**The same mistake elsewhere.** The row also kept the job's key, the names of its groups and the names of its cohorts' files, which are often a patient's ID. A deleted cohort's row kept its file's name and a batch's key.

**Fix.** Triggers take those out of a row when it is deleted, and the lists when its table becomes garbage. A hash of the key stays, and still refuses a late copy. `jobs` is rewritten with `cohorts`.

**Not chosen.** A small table for the lists alone would spare the rewrite of `jobs`, but would leave the keys and the files' names, and a coordinator of 0.3.0 could not run beside it.

**Cost.** Calls that need `jobs` waited while it was rewritten, until [N3121](N3121-erasure-stops-all-calls.md). The planner's samples of those columns were overlooked ([N3122](N3122-the-planner-keeps-deleted-names.md)).

**What stays.** The audit log, the names of cohorts and groups, and the values of `Idempotency-Key` headers, which kinmul's own client draws at random.

**Test.** `tests/api/test_planted_markers.py` fills every other field, deletes it all, and searches the ledger's rows and every node's files.
