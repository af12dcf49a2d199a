# N2500: Two monitors of a larger store may go on from an old disk

Status: fixed. Found by a testing model.

**How it showed.** Only in the model, `tests/store/test_every_cut.py`, and no release had the rule. In a store of four or more, one monitor's node leaves, and the two others decide that and confirm a write. After a power cut one of those two is dead, and the other is on a copy from before. If no further node had stored Ceph's new map, the store went on without the write. The dead node would have kept its disk and waited for an operator.

**Cause.** The rule took the ledger's last mark on any disk as proof that the two monitors knew every decision. But Ceph lets a node take a write under an old map, as long as the members of its placement group have not changed.

**Fix.** The monitors' nodes write down the number of each mark, and both must have the last one. See [the design](../a-store-without-one-node.md#stamps-replace-an-assumption).

**Tests.** `test_nothing_is_lost_although_...` in `tests/store/test_every_cut.py`, `tests/store/test_stamps.py`, and on real nodes the last in `tests/store/test_all_but_one.py`.
