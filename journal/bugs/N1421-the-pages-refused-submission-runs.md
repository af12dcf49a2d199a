# N1421: A submission that the page was refused can still run

Status: fixed. Found by a reviewing model.

**How it showed.** The page's submission was refused, the cause passed, and a proxy's copy of the request then started the job (P39).

**Cause.** Since [N1085](N1085-a-refused-request-is-carried-out-later.md) a refusal withdraws the request's attempt, but the page named none.

**Fix.** Each of the page's requests names one. A caller over HTTP must do so too, since nothing else tells a copy from a deliberate second try.

**Test.** `test_a_proxys_late_copy_of_a_refused_submission_starts_no_job` in `tests/api/test_page.py`.
With the fix undone it failed, since the copy started the job.

**Cost.** One small row for each such refusal.
