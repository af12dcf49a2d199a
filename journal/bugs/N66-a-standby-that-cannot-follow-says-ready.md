# N66: A standby that cannot follow the primary says that it is ready

Status: fixed. Found by a testing model.

**How it showed.** A node whose log had diverged, and that had no room for a copy, kept its `ready` file. An operator who trusted it might have stopped the next node.

**Cause.** The file was removed only when the node started.

**Fix.** It is also removed when the node finds that it must copy the data, gives way, waits for room, or has not reached a primary in seven tries while one should be there, and comes back when it has caught up.

**Cost.** None.

**Test.** `test_a_standby_that_must_copy_the_data_no_longer_says_that_it_is_ready` in `tests/ops/postgres_ha/test_copying.py`, and the last test of `test_cut_links.py`.
