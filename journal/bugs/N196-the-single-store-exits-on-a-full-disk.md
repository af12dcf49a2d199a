# N196: The single store's node exits if it is started with no free byte

Status: fixed. Found by a testing model.

**How it showed.** With its ballast gone and no byte free, the node exited with "No space left on device", and stayed down when there was room again. With 40 kB free it started and served.

**Cause.** A start writes a few small files, and any failure ended the node. [N171](N171-a-full-disk-tears-an-index.md) covered only a disk that fills while the node runs.

**Fix.** A start that fails for want of room, or while under 1 MiB is free, is tried again every 3 s. The log says to make room, and gives the failure.

**Cost.** On a full disk, a start that fails for another reason is repeated too, until there is room.

**Test.** `test_a_node_that_starts_on_a_full_disk_serves_once_there_is_room` in `tests/store/test_torn_indexes.py`, which failed without the fix. Outside the suite, the node also came back after another program had taken every freed block for 15 s. A SeaweedFS process that ends for want of room during the start was not provoked.
