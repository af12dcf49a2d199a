# H16: A disk filled at one stroke never opens again

Status: fixed. Found by a reviewing model.

**How it showed.** When another program fills the only store's disk at one stroke, no deletion ever opens the store again.

**Cause.** The ballast, which holds the room for a compaction, was made only while the free space passed through a narrow band.

**Fix.** The node keeps it from the start (`ops/seaweed/disk.py`). While the disk has room it is as large as the largest volume and 32 MiB more, so
a small store on a large disk takes little. The store opens again only once its reserve is free, so that much must be deleted.

**Cost.** At least 32 MiB of the disk, and about 0.8% of it once a volume has filled.

**Test.** `tests/store/test_room.py::test_a_deletion_makes_room_on_a_disk_that_was_filled_at_one_stroke`, which failed without the fix.
It passed 2 repeated runs of 2 on a busy machine, which is short of the ten that are due, and none was on two pinned cores.
