# N76: One user's queued job stops everybody's jobs

Status: fixed. Found by a testing model.

**How it showed.** Tables never expired. One user queued a job that would fit only if another's tables went. A third user's small job then stayed queued in a store that was mostly empty, until the large one was cancelled.

**Cause.** The fix of [H17](H17-a-large-job-waits-for-room-for-ever.md) counted every earlier table as one that will go.

**Fix.** It counts only those that will expire, so every such wait ends.

**Cost.** Where tables never expire, small jobs pass a large one as they did before. It says how much must be deleted.

**Test.** `test_a_job_that_waits_for_tables_which_never_expire_holds_nobody_back` in `ledger/test_room.py`. The tables in H17's test now expire.
