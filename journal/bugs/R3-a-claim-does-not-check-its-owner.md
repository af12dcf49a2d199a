# R3: A claim does not check its owner

Status: fixed. Found by a reviewing model.

**How it showed.** It was read in the code, and then shown on a ledger that was made to lose a claim. Two coordinators were given the same job at the same epoch, and both could commit to it or fail it.

**Cause.** A claim is confirmed only by the query that follows it, and that query and every commit went by the epoch alone (`ledger/ownership.py`). A failover of the bundled ledger can fall between the two, and an asynchronous PostgreSQL can lose a claim at any time.

**Fix.** That query, commits and failures also require the owner's name. A worker tells two claims of one epoch apart by the key that each gives it, and drops the tasks of the earlier one.

**Cost.** None.

**Test.** Two tests in `ledger/test_ownership.py`. The worker's part is in `worker/test_claims.py`.
