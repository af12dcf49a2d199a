# N1201: After a power cut, a store of four or more nodes waits for every node

Status: fixed, with a stated limit. Found by a reviewing model.

**How it showed.** As [N911](N911-the-store-waits-for-a-dead-node.md), which is fixed for three store nodes. A testing model cut the power of all roles: the two ledgers that returned elected nobody ([N1380](N1380-two-ledger-nodes-wait-for-the-third.md)), so the store had no witness either.

**Cause.** A mark lies on only three nodes, so it vouches for no other's disk. And a seal had named keepers, so after an orderly stop a dead keeper held up the others.

**Fix.** Ceph's own map shows whether all the other nodes were in service to the end. If so, two of them have each write. A seal now holds on the word of any two of three keepers. See [the design](../a-store-without-one-node.md).

**The limit.** The store still waits if a second node was away or catching up, since one old disk could then lose data. It also waits if some nodes were stopped in order and others crashed, and if the only ledger is on a store node's machine.

**Tests.** `tests/store/test_every_cut.py` has the model, and `tests/store/test_all_but_one.py` real nodes. `tests/history/test_power_cut.py` cuts the power of all roles under load.
