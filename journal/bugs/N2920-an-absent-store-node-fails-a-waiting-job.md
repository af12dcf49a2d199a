# N2920: A store node that is away for a while fails a job that waits for room

Status: fixed. Found by a testing model.

**How it showed.** It came with the fix of N1138, and was never released. Once Ceph had given up one of four nodes, the store seemed a quarter smaller, and a waiting job was failed as one that could never fit.

**Cause.** The size of the disks was counted from the nodes that hold copies now.

**Fix.** A node that Ceph has given up still counts for that size, at the others' average. The quota, which decides what may be written now, is unchanged.

**Test.** `test_a_node_that_was_given_up_still_counts_for_what_could_fit` in `tests/store/test_rules.py`.
