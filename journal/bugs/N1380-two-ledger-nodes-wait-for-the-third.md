# N1380: After a power cut, two nodes of the replicated ledger wait for the third, or for an empty one in its place

Status: open. Found by a testing model.

**How it shows.** All roles lose their power, and one machine does not return. The two ledgers that do elect nobody, so the store has no witness either (K4, P34). This was half of N1201.
The same wait was once seen without a general cut: the primary lost its power 7 s after a standby's crash, before that one had caught up.

**Cause.** After a crash either disk may be an old copy, and a commit may have been only on it and on the dead machine.

**What was tried.** Letting the store, the coordinators or the workers vouch for the two. In the exhaustive model that loses a confirmed change to one old disk, and so does every other rule of election. [The argument](../two-ledgers-after-a-power-cut.md) has the details.

**What is left to try.** Nothing that keeps the other promises. Changes would have to be refused whenever one ledger machine and the workers are away.

**Test.** `tests/integrity/test_two_ledgers.py`, whose first test is expected to fail. `tests/ops/postgres_ha/test_empty_disks.py`, `test_after_a_power_cut_two_wait_...`, shows the wait and its remedy on real nodes.
