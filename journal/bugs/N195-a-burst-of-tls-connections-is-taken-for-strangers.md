# N195: A burst of TLS connections is taken for strangers

Status: fixed. Found by a testing model.

**How it showed.** Of 4,800 signed reads from the single store, opened at once with TLS and not retried, 810 failed. Played again on a busy machine, 1,643 failed once, and in three more runs all but exactly 2,048.

**Cause.** That is the bound on connections that have shown no credential ([N17](N17-anonymous-connections-are-unbounded.md)). Beyond it the oldest is closed after a second. The server itself needed longer than that for so many handshakes, and held its own delay against the callers.

**Fix.** While callers wait for a place, a turn of the event loop counts for at most 50 ms of that second. Coordinators, workers and drivers accept connections with the same code.

**Cost.** A process that is very busy takes at least twenty turns of its loop to drop strangers, which can be over a second. A caller that is itself slower than a second can still be dropped when 2,048 others are anonymous.

**Test.** `test_a_caller_does_not_give_way_for_the_time_in_which_the_server_was_too_busy` in `tests/store/test_front.py`, which failed without the fix. With the fix, two bursts of 4,800 had no failure. A third, with the process on a fifth of a core, was cut off by the script's time limit and gave no result.
