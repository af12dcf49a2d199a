# L10: A node that was briefly on an old disk causes lasting loss

Status: open. Found by the review.

**How it showed.** After a node was briefly on an old disk, backups silently omit a readable table, a resumed upload lacks its chunks, and a confirmed cohort is deleted.

**Cause.** `coordinator/maintenance.py`, `ops/backup/transfer.py`, `ledger/garbage.py`.

**Fix.** None has been tried yet. The review suggests this: Look for lost tiles again; and the check that L11 needs.

**Test.** `tests/cases/node_briefly_on_an_old_disk.py`, which is expected to fail.

**For users.** After the only ledger or store ran on an old disk for a moment, backups omit a table, or a cohort is deleted. Never start either on an old copy of its folder.
