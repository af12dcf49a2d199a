# N62: The refusal for an old disk names users' cohorts to anybody

Status: fixed. Found by a testing model.

**How it showed.** With the store on an old disk, a request with a false token got a 503 that held the IDs of a user's cohorts and tables.

**Cause.** No token can be checked while the ledger is refused, and every caller got the operator's message.

**Fix.** Only the configuration's administrator gets it. Others are told which of the two went back, and that `kinmul doctor` says the rest.

**Cost.** None.

**Test.** `test_a_ledger_that_lacks_only_the_last_revocation_does_not_answer` in `tests/ops/test_wrong_disks.py`.
