# S8: One user's unreadable chunks stall all uploads

Status: open. Found by the review.

**How it showed.** One user's unreadable chunks stall all uploads for 30 to 45 s.

**Cause.** `coordinator/confirming.py`, `store/client.py`.

**Fix.** None has been tried yet. The review suggests this: One user gets at most half of the slots.

**Test.** `tests/cases/unreadable_chunks_stall_all_uploads.py`, which is expected to fail.

**For users.** All uploads wait for up to 45 s at a time. Revoke that user.
