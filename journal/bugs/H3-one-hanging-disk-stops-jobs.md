# H3: One hanging disk stops jobs

Status: open. Found by the review.

**How it showed.** One machine's hanging disk stops jobs of the default code for good.

**Cause.** As H1, and `lateness.py`.

**Fix.** None has been tried yet. The review suggests this: As H1; a dropped task is a failure.

**Test.** `tests/cases/hung_disk_keeps_every_check.py`, which is expected to fail.

**For users.** Jobs never end while one worker's disk hangs. Stop that worker.
