# T1: The test of a paused worker counted the wrong bytes

Status: fixed. Found by the review, after the test had failed in CI.

**How it showed.** `test_nothing_piles_up_for_a_paused_worker_and_it_takes_new_work_on_thawing` found 218 more unread bytes at the worker, where it allowed 100.

**Cause.** The test was wrong in two ways. The bytes were a neighbour's `GET /alive`, which is sent every 5.2 s whatever the jobs do. And it read only `/proc/net/tcp`, while assignments travel over IPv6 sockets, so it could not see calls pile up.

**Fix.** It reads both tables and runs 30 jobs instead of 10. It allows for the probes and polls, which grow with time and not with the number of jobs.

**Cost.** None.

**Test.** The test itself.
