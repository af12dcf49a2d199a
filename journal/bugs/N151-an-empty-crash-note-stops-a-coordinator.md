# N151: An empty note of a crash keeps a coordinator from starting

Status: fixed. Found by a testing model.

**How it showed.** By reading, and then with the two functions alone. Reading an empty `crash.json` raised an error, and a coordinator reads it at every start. Writing it to a full disk raised one in the supervisor.

**Cause.** The note is written without a sync, and was trusted to be whole (`coordinator/watchdog.py`).

**Fix.** A note that cannot be written or decoded counts as none.

**Cost.** That one crash is not counted against its job.

**Test.** `test_a_note_that_was_cut_short_does_not_keep_a_coordinator_from_starting` in `tests/coordinator/test_watchdog.py`, which failed without the fix. It was not given its ten repeated runs.
