# T1: The test of a paused worker counted the wrong bytes

Status: fixed. Found by a reviewing model, after the test had failed in CI.

**How it showed.** `test_nothing_piles_up_for_a_paused_worker_and_it_takes_new_work_on_thawing` found 218 more unread bytes at the worker, where it allowed 100.

**Cause.** The test was wrong in two ways. The bytes were a neighbour's `GET /alive`, which is sent every 5.2 s whatever the jobs do. And it read only `/proc/net/tcp`, while assignments travel over IPv6 sockets, so it could not see calls pile up.

**Fix.** It reads both tables and runs 30 jobs instead of 10. It allows for the probes and polls, which grow with time and not with the number of jobs.

**The independent check.** A model that had not written the change found the new test stricter on assignments: it saw 432 bytes without a fault, and failed at 5,715 to 23,900 bytes with injected pile-ups. But it was looser on the worker's own IPv4 port, where 100 bytes had been allowed. So a second assertion now allows only probes there. Each connection with new bytes must hold exactly one probe, whose size the test takes from a real one, and their number is bounded by `PROBE_S` and the size of the pool. One more small job runs before the pause, so that the worker has time to answer the upload's offers of its chunks, which would otherwise be repeated. These additions have not been checked independently.

**Cost.** None.

**Test.** The test itself. With the second assertion it passed 7 of 7 runs on a heavily loaded machine, and 1 of 1 on two busy cores. It failed when a single request for a piece, of 233 bytes, was injected.
