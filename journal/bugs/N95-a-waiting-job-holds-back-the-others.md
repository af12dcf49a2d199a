# N95: Where tables expire, one large waiting job holds back everybody's jobs

Status: open. Found by a tester.

**How it showed.** Tables were kept for 30 days, and the store was 16% full. One user submitted a job that would fit only once another's tables had expired. A third user's small job then stayed queued, and the administrator could not cancel the first.

**Cause.** The fixes of H17 and N76 hold room back for tables that will expire, however far off that is.

**Fix.** None has been tried yet. Room could be held only for tables that expire soon, and only for a job that could start.

**Test.** `tests/cases/waiting_job_holds_back_the_others.py`, which is expected to fail.

**For users.** With `policy.keep_tables_s` set, a job that waits for room can keep later ones queued until tables expire. Its owner can cancel it, or others can delete tables.
