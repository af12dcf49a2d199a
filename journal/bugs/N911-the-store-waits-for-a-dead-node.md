# N911: After all store nodes were down, one that does not return stops the replicated store

Status: fixed. Found by a testing model.

**How it showed.** After a power cut, two nodes with sound disks served nothing. Since N901 the same could follow an orderly stop.

**Cause.** Two nodes cannot tell a current disk from an old one whose newer writes only the third has. A timeout would lose data.

**Fix.** The ledger is their witness: a disk that holds the last mark which the ledger has recorded is no old copy.
See [the design](../when-a-store-node-may-join.md#the-ledger-as-a-witness). Nodes that were stopped in turn are [N1664](N1664-store-nodes-that-were-stopped-in-turn.md). Stores of four or more nodes are [N1201](N1201-a-larger-store-waits-for-every-node.md).

**Cost.** While a node is away, a second that was stopped in order now needs the ledger to start, and a search of its disk.

**Test.** `tests/store/test_two_of_three.py`, and the model in `tests/store/test_every_order.py`.
