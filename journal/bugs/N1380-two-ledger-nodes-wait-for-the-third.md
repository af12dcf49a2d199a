# N1380: After a power cut, two nodes of the replicated ledger wait for the third, or for an empty one in its place

Status: fixed for four ledger nodes, and a stated limit for three. Found by a testing model.

**How it shows.** All roles lose their power, and one machine does not return. The two ledgers that do elect nobody, so the store has no witness either (K4, P34). This was half of N1201.
The same wait was once seen without a general cut: the primary lost its power 7 s after a standby's crash, before that one had caught up.

**Cause.** After a crash either disk may be an old copy, and a commit may have been only on it and on the dead machine.

**What was tried.** Letting the store, the coordinators or the workers vouch for the two. In the exhaustive model that loses a confirmed change to one old disk, and so does every other rule of election. [The argument](../two-ledgers-after-a-power-cut.md) has the details.

**Fix.** None for three nodes. [Four](../four-ledgers.md) go on without any one, and `init --machines` and the manual now use four. Three can grow to four.

**Tests.** `tests/integrity/test_four_ledgers.py` has the model, and `tests/ops/postgres_ha/test_four_nodes.py` real nodes. `tests/integrity/test_two_ledgers.py` shows why three must wait, and `tests/ops/postgres_ha/test_empty_disks.py` shows that wait and its remedy.
