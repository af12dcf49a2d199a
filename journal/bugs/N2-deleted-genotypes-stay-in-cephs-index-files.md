# N2: Deleted genotypes stay in blocks that Ceph's index has taken

Status: open. Found by a tester.

**How it showed.** A cohort of 23 MB was deleted, and two Ceph nodes were restarted before their next erasure. After `policy.erase_within_s` and several erasures, each still held about 280 kB of it. The node that was not restarted held none.

**Cause.** This is inferred from the sizes. Erasing cuts out only free blocks. A starting OSD gives the lowest free blocks to the files of its index, which do not fill them.

**Fix.** None has been tried yet. The index could get a file of its own, so that it never takes a block that held genotypes.

**Test.** `tests/cases/deleted_genotypes_stay_after_a_restart.py`, which is expected to fail.

**For users.** Parts of deleted genotypes can outlast `policy.erase_within_s` on the replicated store's disks. Encrypt those disks, or empty the nodes one at a time.
