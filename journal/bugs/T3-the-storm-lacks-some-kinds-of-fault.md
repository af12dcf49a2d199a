# T3: The storm lacks some kinds of fault

Status: fixed. Found by a reviewing model.

**How it showed.** CI's storm had no partition, no full or hung disk and no SIGTERM. Power cuts and the 300 workers passed by skipping if a mount failed or the host was small.

**Cause.** The storm's nodes share one network and one disk.

**Fix.** CI now also plays the episode `half_alive` of [the black-box checker](../../tests/blackbox/README.md), on both layouts. Under load, one node of every role at once is cut off wholly and in part, stopped by SIGTERM, and given a full and a hung disk. Those faults last up to 12 s, and show safety and recovery. Before them a worker's machine is cut off, or the primary's disk hangs, until new jobs of every kind have ended. Then all is read back, a backup is restored, and the record is held to the promises. The test fails if one of those faults was not played. Its first trial found [N171](N171-a-full-disk-tears-an-index.md).

Under CI, a mount that fails was already a failure. Now a machine with too little memory or too few cores is one too. Only the tests of another CPU's instructions may be skipped.

**Cost.** Two tests of about eight minutes on a busy machine, beside the others. CI needs 80 GB of memory and 16 cores.

Six of the newer episodes followed, in `tests/history/test_lost_tiles.py` and `test_last_changes.py`. The others are still played only by hand. `headless`, `crowd`, `overflowing` and `analyses/miscompute` take 30 to 50 s each, and are the next to repeat and add.

**Test.** `tests/history/test_half_alive_single.py`, `tests/history/test_half_alive_replicated.py` and `tests/test_needs.py`. The first two passed 5 runs of 5 in their first form and 3 of 3 in their last, on a busy machine but not on two pinned cores. A node that ignored SIGTERM would be killed after 20 s, and pass.
