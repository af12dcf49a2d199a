# N145: A late copy of a refused submission starts the job

Status: fixed. Found by a testing model.

**How it showed.** The first copy of a submission went unanswered. The second was refused, since no cohort had that name yet. The name was then given, the first copy arrived, and the user had a job that they had been refused.

**Cause.** A refusal leaves the job's key free, as it must. Nothing told the late copy from a new request with that key.

**Fix.** All copies of one request bear the same `Kinmul-Attempt`. If the client is refused after it has sent several, it withdraws that attempt before it raises the refusal. The ledger then takes no job from it. If a copy has made the job meanwhile, the client returns that job.

**Cost.** One more request, and a row in the ledger, for such a refusal. A caller over HTTP must do the same to be protected. An earlier service takes the withdrawal for one more copy.

**Test.** `test_a_late_copy_of_a_refused_submission_starts_no_job` in `tests/client/test_failures.py`, which failed without the fix. It was not given its ten repeated runs.
