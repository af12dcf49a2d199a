# N171: After a full disk, the single store calls confirmed objects lost

Status: fixed. Found by a testing model's checker, while T3 was mended.

**How it showed.** The only store's disk was full for 13 s under load. From then on, two of its six volumes were gone. Reads said `Corrupt`, tables were called lost for good, jobs failed with "upload it again", and backups lacked the objects (P8, P31, P33). The bytes were still on the disk.

**Cause.** An entry of a volume's index has 17 bytes, and the full disk cut one short at the end of a block. SeaweedFS does not load a volume with such an index. The node restarts the volume server once there is room again, and also to rebuild an index, which failed for want of room. Both times it opened the gateway without those volumes.

**Fix.** Before every start of the volume server, the node rebuilds the indexes that are torn or that it failed to rebuild earlier, and removes SeaweedFS's sorted copies of them. It does not stop a running server for a rebuilding that has no room. If a volume could not be loaded for want of room, the gateway stays closed until it has been. A testing model then showed that SeaweedFS loads a read-only volume even if a full disk has cut its sorted copy short. That now counts as not loaded.

**Cost.** In that last case the store answers nothing until its disk has 1 MiB free, plus the size of its indexes. Its ballast gives that after 10 s, unless another program takes it.

**Test.** `tests/store/test_torn_indexes.py`. Each case failed without its fix. The first form of the test failed 3 runs of 10, since its index was no longer torn, probably after a late write. It now pads the index to the end of its block, and asserts the rebuilding; those three cases then passed 10 runs of 10, four of them on two busy cores.
