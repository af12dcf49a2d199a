# N142: Counts that were given up cut a worker off from its jobs

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of [N71](N71-a-passing-miscount-is-remembered.md), and then with a driver and a stand-in for Ray. Once 64 counts hung on a worker, the driver refused to pass on its assignments.

**Cause.** A coordinator that gives up on a slow count cannot take it back, and goes on to the next chunk. The driver allowed a worker 64 unanswered calls of all kinds together (`engine/driver.py`).

**Fix.** It allows 64 of each kind.

**Cost.** A frozen worker can have more calls waiting when it thaws. Their number is still bounded.

**Test.** `test_calls_that_hang_on_a_worker_do_not_keep_its_assignments_from_it` in `tests/engine/test_driver.py`, which failed without the fix. It was not given its ten repeated runs.
