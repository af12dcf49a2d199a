# N126: Nodes that were killed and then taken away are waited for

Status: fixed. Found by a testing model.

**How it showed.** All nodes were killed, and `kinmul up` was started with one worker node in place of three. A repair was never committed, and its report gave no reason. On an operator's Ray whose only node had restarted, `up` with fewer workers ran no job, and a deleted table's tiles stayed in the vacant folders.

**Cause.** `up` forgot a removed node only if its workers had left cleanly. On loopback a Ray node stands for a machine by an ID that is new at each start, and workers that did not return kept the former one. A repair recorded no progress, and so no reason. Of a vacant folder only the cache was emptied.

**Fix.** `up` forgets the workers of removed nodes however they ended, unless they are quarantined. Ray's former nodes are left to `kinmul workers forget`, as `kinmul doctor` says; see [N129](N129-up-forgets-a-ray-node-that-is-only-down.md). A repair records what it waits for (migration 136), and the job's `waiting_for` shows that. The workers on an operator's Ray look after the vacant folders' tiles, which go once the ledger needs them no more.

**Cost.** The ledger's jobs have one more column. A job that is done can have a `waiting_for` while it is repaired.

**Test.** One test each in `ledger/test_known_machines.py`, `ledger/test_repair.py` and `engine/test_own_ray.py`. On a real cluster, a job ran after a node had been killed and taken away, in two runs of two.
