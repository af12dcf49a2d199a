# H12: An object that can never be read is never given up

Status: open. Found by the review.

**How it showed.** On an operator's S3, an object that always answers 500 is never given up: its tile is not repaired, and a job never ends.

**Cause.** `store/client.py`.

**Fix.** None has been tried yet. The review suggests this: Repair the tile; fail the job with the reason.

**Test.** `tests/cases/unreadable_object_on_own_s3.py`, which is expected to fail.

**For users.** A job never ends, or a tile stays unreadable, while an operator's S3 or Ceph cannot read one object. Delete that object, or give it up as docs/store.md says.
