# N1129: PC-Relate is refused for the quota only after all its other jobs

Status: fixed. Found by a reviewing model.

**How it showed.** By reading: without `--min`, the last job may not fit the quota. KING and the components had run by then, and the upload was deleted (P39).

**Cause.** The last job can be submitted only once its model exists.

**Fix.** The client compares its size with the quota before the first job. It goes on if the user has a PC-Relate result of as many samples, since that may be reused.

**Test.** `tests/pc_relate/test_quota.py`.
