# N2915: After `start-anyway` in a store of four, deleted genotypes can stay in Ceph

Status: open. Found by a testing model.

**How it showed.** In the same history as [N2914](N2914-start-anyway-names-no-loss.md), the owner deleted 20 cohorts. Ceph still held objects of 6 to 20 of them.

**Cause.** A shard of the bucket's index had gone back while the objects had not. Deletion and the search for orphans both go by listings. It takes three disks' faults and the operator's override.

**What a fix needs.** After an override, one node must compare the data pool with the index, and write each unlisted object again. That has not been tried. Until then, restore a backup into a new cluster.

**Test.** The expected failure in `tests/store/test_starting_anyway.py` removes an entry of the index by hand.
