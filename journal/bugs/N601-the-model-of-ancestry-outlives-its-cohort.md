# N601: The model of ancestry outlives its cohort and its job

Status: fixed. Found by a reviewing model, before any release.

**How it showed.** Each run of PC-Relate left a cohort from the source `ancestry`, with every person's components. It stayed, was listed and counted against the quota after its job and its
cohort had been deleted. If the cohort was a colleague's, the model also outlasted the share and that colleague's erasure, and could be shared with anybody. `kinmul project` left its loadings
in the same way, and a client that was killed left the components that it had been given.

**Cause.** The client uploads such numbers as a job's second cohort, and the service could not tell them from genotypes that a user wants to keep.

**Fix.** The model names its cohort as its parent, so all the rules for a filtered cohort hold for it. And an upload may be `temporary`: the collector deletes it with the last job that
uses it, or after `policy.abandon_uploads_s` if it never got one. Giving it a name keeps it.

**Options.** The client could delete the model once the job has ended. That misses a detached job and a killed client, and a lost tile could never be computed again.
The service could make the model itself from the second job's result. That would save an upload, but is a new data path.

**Cost.** A column, and each pass of the collector looks at every temporary cohort. Once a cohort is deleted, uploading it again is not enough to repair its PC-Relate result; running the command again is.
The results of the first two jobs, KING's pairs and the components, are listed and expire like any others.

**Test.** `tests/ledger/test_temporary.py`, and `test_the_model_goes_with_its_job_and_a_colleague_can_neither_keep_nor_share_one` in `tests/pc_relate/test_job.py`.
