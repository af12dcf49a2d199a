# N3056: A resting archive filled the workers' room, and all jobs stood still for a minute

Status: fixed. Found by a testing model.

**How it showed.** The workers had a smaller `worker.tile_bytes` than the coordinator's file said, or small disks. A table of 17,000 x 17,000 stood
still for 60 s beside an idle store, and another user's tiny job took 55 s. No fault was needed.

**Cause.** The archiver let tiles rest up to a quarter of its own setting, and no worker reported its real room.

**Fix.** A worker's report says `lacks_room` while its tiles take over half of its own limit, and for 5 s after a tile has waited for room or met a
full disk. The archiver then hurries that worker's tables, as it does for one that drains. The same table is now done in 3 s. A quarter would have
been the wrong threshold: resting tiles may take that much by design, so those that are being written would have ended every long rest.

**Test.** `tests/archive/test_short_of_room.py`.
