# L0: The replicated store loses objects after two faults

Status: fixed. Found by a reviewing model.

**How it showed.** SeaweedFS's own cluster lost up to two thirds of the confirmed objects when a node came back on an old disk, or after a long absence, and another disk was emptied later. On any store, a DELETE that took effect late removed a key that had been written again.

**Cause.** SeaweedFS's repair counts copies and does not compare them. And kinmul used a deleted key again.

**Fix.** [The replicated store is Ceph](../ceph-as-the-replicated-store.md), and [a deleted key is never used again](../late-deletes.md).

**Cost.** Ceph's packages, a third copy, and a wait of some seconds when a node dies ([N10](N10-a-dead-store-node-holds-requests-too-long.md)). A replicated cluster of fe26d86 is refused, and moves by a backup.

**Test.** `tests/store/test_successive_faults.py` and `test_late_requests.py`. `test_on_machines.py` adds partitions, a power cut and an emptied node under traffic, with TLS.
