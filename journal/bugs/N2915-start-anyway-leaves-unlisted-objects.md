# N2915: After `start-anyway` in a store of four, deleted genotypes can stay in Ceph

Status: fixed. Found by a testing model.

**How it showed.** In the same history as [N2914](N2914-start-anyway-names-no-loss.md), the owner deleted 20 cohorts. Ceph still held objects of 6 to 20 of them.

**Cause.** A shard of the bucket's index had gone back while the objects had not. Deletion and the search for orphans both go by listings. It takes three disks' faults and the operator's override.

**Fix.** The leading store node compares the data pool with the index when it comes to lead, and again after each quarter of `policy.erase_within_s`. It has `radosgw-admin object rewrite` write each unlisted object of a cohort or a table again, which enters it in the index.
The collector then finds it like any late write. The comparison deletes nothing, so a mistake costs one write of the same bytes.

**The same mistake elsewhere.** `mark_unfound_lost revert` can take a shard back too, and kinmul does not hear of that command. That is why the comparison is periodic, and is not tied to the override.

**Not chosen.** Deleting the unlisted objects would lose those of live cohorts. Entering them through the index's own calls would be faster, but needs Ceph's private encoding and its hash of the shards. `object reindex` is not in Debian's 16.2.15.

**Cost.** One listing of the pool and one of the index, four times a day, with all names in the memory of one process. Each unlisted object takes a process, four at a time.

**What remains.** Ceph keeps an object of over 64 MiB in several parts. If the first is lost, the others have no name to be listed under. That was not tried.

**Test.** `tests/store/test_starting_anyway.py`. The former expected failure asked `delete_prefix` itself to find the object. Its successor removes the same entries, restarts the nodes as an override does, and then asks the same. The first case, with real lost disks, now left none of 20 cohorts.
