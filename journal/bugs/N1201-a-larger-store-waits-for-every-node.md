# N1201: After a power cut, a store of four or more nodes waits for every node

Status: open. Found by a reviewing model.

**How it showed.** As [N911](N911-the-store-waits-for-a-dead-node.md), which is fixed for three store nodes. A testing model cut the power of all roles: the two ledgers that returned elected nobody ([N1380](N1380-two-ledger-nodes-wait-for-the-third.md)), so the store had no witness either.

**Cause.** A mark lies on only three nodes, so it vouches for no other's disk. The same wait remains for three nodes if the only ledger is on one of their machines, and for a node that has missed a mark while the keeper of its seal is silent.

**What is left to try.** A mark for each store node. Until then, start the dead node on an empty folder.

**Test.** `tests/open_bugs/test_larger_stores.py`, expected to fail.
