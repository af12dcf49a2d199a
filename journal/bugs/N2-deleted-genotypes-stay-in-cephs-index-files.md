# N2: Deleted genotypes stay in blocks that Ceph's index has taken

Status: fixed. Found by a testing model.

**How it showed.** A cohort of 23 MB was deleted, and two Ceph nodes were restarted before their next erasure. After `policy.erase_within_s` and several erasures, each still held about 280 kB of it. The node that was not restarted held none.

**Cause.** Erasing cuts out only free blocks. An OSD gives free blocks to the files of its index, which do not fill them.

**Fix.** The index has a sparse file of its own, `block.db`, so it never takes a block that held genotypes. That file's free space is cut out too.

**Cost.** This is a change of format. A node that was formatted earlier goes on with one file, and keeps the bug until it is emptied and refilled. No node of fe26d86 is one of those. The new file has 4% of the other's size, and 512 MiB at least. An index that outgrew it would spill over among the objects; that takes millions of very small objects, and was not tried. An erasure lists two files, and so takes a little longer.

**Test.** `test_what_was_deleted_before_a_restart_is_erased` in `tests/store/test_erasing.py`. The test of a raised capacity now expects the size of both files.
The file passed seven runs, two of them on two busy cores. Five more could not start, since other tests had used up the machine's ports.
