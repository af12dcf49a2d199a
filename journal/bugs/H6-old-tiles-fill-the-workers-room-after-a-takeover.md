# H6: Old tiles fill the workers' room after a takeover

Status: open. Found by the review.

**How it showed.** After a takeover, the old epoch's tiles fill the workers' room, and every user's jobs hang.

**Cause.** `coordinator/archive/archiver.py`, `worker/tile_files.py`.

**Fix.** None has been tried yet. The review suggests this: Release them at the claim.

**Test.** `tests/cases/takeover_leaves_tile_room_full.py`, which is expected to fail.

**For users.** All jobs hang after a large job changed coordinators. Cancel that job, and give `worker.tile_bytes` room for the largest table twice.
