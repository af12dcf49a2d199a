# N3004: `job.save` outlasts its timeout

Status: fixed. Found by a testing model.

**How it showed.** With a frozen gateway, `job.save(path, timeout=3)` raised `TimeoutError` after 78 s.

**Cause.** `Draft.advance` looked at the clock only between tiles, and a request waited out the client's own timeout.

**Fix.** Each request of an early fetch looks at the deadline four times a second. The deadline is lifted once the job is done, since the timeout is for the job, and not for its download.

**Test.** `test_an_early_fetch_ends_at_its_deadline_and_the_done_jobs_has_none` in `tests/client/test_drafts.py`.
