# A full store needs room to compact

**Problem.** Twelve store nodes with 8 GB disks were filled at 350 MB/s. Three minutes after more than half of it was deleted, they still refused
writes. One node had 30 MB left, of a reserve of about 250, and a volume held 60.

**Cause.** We had no logs of that run, so we filled three nodes on small ext4 images, deleted half, and watched.

| writers | reserve | least left on a node | writable again after |
| --- | --- | --- | --- |
| 48, objects of 4 MiB | 151 MiB | 67 MiB | 4 s |
| 200, of 4 MiB | 151 MiB | 67 MiB | 3 s |
| 128, of 16 MiB | 144 MiB | 25 MiB | 3 s |
| 16, of 4 MiB, and then another file takes the rest | 144 MiB | 0 | **not within 90 s** |

The writes under way when the gateways close took up to four fifths of the reserve, and more writers or larger objects can take all. SeaweedFS 4.48 compacts a volume only
if the disk has room for the whole of it, *however much of it is deleted* (`insufficient free space for compaction`). The first three runs recovered because
their volumes held 8 to 16 MiB. With less free than its smallest volume a node can never free a byte, and one full node closes the store. That fits the twelve nodes.

**Options.**

- *A larger reserve.* Nothing bounds the writes under way, since users write to the gateways directly. It would make the fault rarer, and leave it permanent.
- *Delete the volumes that hold only garbage.* It does nothing where tables are mixed, and a mistake would lose data.
- *A ballast file*, which we took. A nearly full node allocates one volume and 32 MiB, and deletes that file once less than this has been free for 10 s. By then the
  gateways are closed and their writes have ended. It makes the file again before the store reopens. It costs 0.8% of a disk, and nothing while the disk has room,
  so the many stores of a test run do not each take gigabytes.

Two relatives were changed from reading, and have no measurement. A full node that was too busy to answer for 2 s counted as not full, which opened the gateways again; it now stays full for
30 s after its last answer. And volumes were compacted in no order, while the store waits for its fullest node; those of full nodes now come first, the emptiest first.

Test: `test_a_deletion_makes_room_on_a_disk_that_has_none_left_to_compact_in`, on one node and on three. Both fail without the ballast.

**What it does not cover.** Our first test gave only one of three nodes a small disk, and filled it as root. Its case of three nodes failed in two runs of four, once because a leader on a large disk made volumes larger
than the ballast. The other time it compacted, but probably freed too little, since ext4's reserved blocks swallowed 20 MB. docs/store.md warns of both.

**Not known.** The twelve nodes were not filled again, and why their leading master changed twice was not found. A disk that another program fills at one stroke, from
more than twice the reserve, left no time to make the file; since [H16](bugs/H16-a-disk-filled-at-one-stroke-never-opens-again.md) it is always there.
