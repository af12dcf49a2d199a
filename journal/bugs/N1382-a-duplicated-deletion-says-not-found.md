# N1382: A duplicated request to delete a job, or to forget a worker, says `not-found`

Status: fixed. Found by a testing model.

**How it showed.** Behind a proxy that sent requests twice, the second copy's answer was a refusal, although the thing had been done (P39).

**Cause.** [N1085](N1085-a-refused-request-is-carried-out-later.md) mended this only for cohorts and uploads. A job's deletion had no key, and forgetting looked for the worker before it looked at its key. The other `DELETE` routes do not refuse what is already gone.

**Fix.** The client and the page give a job's deletion a key, which the ledger records if it deletes. Both requests now count a recorded key as success. A new request for a deleted job is still `not-found`.

**Cost.** One small row for each deleted job.

**Test.** The two tests named `test_both_copies_of_a_...` for a job in `tests/ledger/test_lineages.py`, and for a worker in `tests/ledger/test_overtaken.py`.
