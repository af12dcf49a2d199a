# H14: A clock that is put back stalls a dead owner's job

Status: fixed. Found by a reviewing model.

**How it showed.** A service machine whose clock was two hours fast crashed in mid-job, and came back with its clock set right. The job stayed `running`, with no owner and no reason.

**Cause.** A lease is a time of day on the ledger's clock, and that time now lay two hours ahead (`ledger/ownership.py`).

**Fix.** A lease that ends over 5 s later than a new one would counts as lapsed. A live owner renews it before anybody may take it ([H7](H7-a-short-pause-of-a-head-restarts-jobs.md)), whichever way the clock was moved.

**Cost.** None.

**Test.** `test_a_step_of_the_ledgers_clock_neither_unseats_a_live_owner_nor_keeps_a_dead_one` in `coordinator/test_leases.py`.
