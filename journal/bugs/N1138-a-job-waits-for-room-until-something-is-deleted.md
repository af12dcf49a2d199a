# N1138: A job waits until something is deleted if later uploads take its room, or if jobs together fill an S3 of unknown size

Status: open. Found by a reviewing model.

**How it shows.** On a real ledger, and in the allocator. The job says that it waits for room (P36, P61). This is what [N831](N831-later-jobs-take-a-large-jobs-room.md) and [N841](N841-reuse-keeps-a-waiting-jobs-room.md) left.

**Cause.** An upload cannot wait, so it takes any room that is free. And without `policy.store_bytes` nobody knows whether one job would fit if the others started again.

**Not tried yet.** Refusing uploads for a waiting job's sake, and restarting all but the oldest job on a guess.

**Test.** `tests/open_bugs/test_long_waits.py`.
