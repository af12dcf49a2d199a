# N1165: A call that waits for a comparison blames the ledger's silence

Status: fixed. Found by a testing model.

**How it showed.** The PgBouncer test of a restarted server once got "did not answer within 5 s" for "started anew" (N310, T-d). The call was refused all the same.

**Cause.** Two clocks. The guard waits 3 s from its own start, within a call of 5 s. So any 2 s that were spent before, on a slot, a connection or a busy machine, replaced the true reason.

**Fix.** The guard gives its reason before it waits, and the call's deadline reports that.

**Test.** `test_a_call_that_has_lost_time_elsewhere_still_says_why_it_was_held_up` in `tests/ledger/test_connections.py`.

**What was not found** is where those 2 s went. PgBouncer was the suspect, but after each of 30 restarts behind it, on a busy machine, the call reached the guard within 0.06 s.
