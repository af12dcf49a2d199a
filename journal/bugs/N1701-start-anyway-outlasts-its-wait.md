# N1701: A late `start-anyway` lets a store node skip its next wait

Status: fixed. Found by a testing model.

**How it showed.** By reading, and then in the test: the file stayed in the folder of a node that was serving. No loss was played.

**Cause.** Only a node that was joining removed it. If the wait had ended just before the operator made the file, the next start, however much later, would trust any disk.

**Fix.** A serving node removes it too.

**Test.** `test_a_serving_node_keeps_no_leave_to_start_anyway` in `tests/store/test_replicated.py`. It fails without the fix, and passed 10 of 10 repeats.
