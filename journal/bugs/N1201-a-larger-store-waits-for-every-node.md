# N1201: After a power cut, a store of four or more nodes waits for every one

Status: open. Found by a reviewing model.

**How it showed.** As [N911](N911-the-store-waits-for-a-dead-node.md), which is fixed for three nodes.

**Cause.** A mark lies on only three nodes, so it vouches for no other's disk. The same wait remains for three nodes if the only ledger is on one of their machines.

**What is left to try.** A mark for each node. Until then, start the dead node on an empty folder.

**Test.** `tests/open_bugs/test_larger_stores.py`, expected to fail.
