# R2720: A waiting job's note blames kinmul for a faulty machine

Status: fixed. Found by a testing model.

**How it showed.** A pool had two machines, and one of them was made to misread its inputs. A sampled job then waited, as the manual says that it must. But its note said
"This points to a bug in kinmul", where it should have said that the two machines disagree. No answer was wrong. It was seen once.

**Probable cause.** In `worker/tasks/auditing.py`, an auditor of a sampled tile first checks its own tile. If that fails, it reports a fault of the program. On a machine that misreads, it can fail for that reason too.

**Fix.** An auditor cannot tell its own machine's fault from the program's. So each of its notes now names the worker, says first that this machine may be faulty and that a third would
settle it, and calls it a bug only if sound machines find the same.

**Test.** `test_an_auditor_that_fails_its_own_tile_says_that_its_machine_may_be_faulty` in `tests/check/test_sampled_tiles.py`. It forces the failure, since the drill did not repeat it in one process.
