# N1138: A job waits until something is deleted if later uploads take its room

Status: a stated limit. Found by a reviewing model.

**How it shows.** On a real ledger. The job says that it waits for room (P36). This is what [N831](N831-later-jobs-take-a-large-jobs-room.md), [N841](N841-reuse-keeps-a-waiting-jobs-room.md) and [N1422](N1422-answers-fill-a-store-of-unknown-size.md) left.

**Cause.** An upload cannot wait, so it takes any room that is free, and a confirmed cohort cannot be made to give it back.

**Tried, and not kept.** Only a refusal of the upload can keep the room. The narrowest rule refuses just an upload after which the cohorts alone would leave a queued job too little.
With it the test passed. But in a store of 10,000 bytes with 6,920 free, a queued job of 7,500 got another user's upload of 1,600 refused. That job waited for a table which never expires, so the refusals had no end.
This breaks the other half of P36, as [N76](N76-one-queued-job-stops-all-others.md) did for jobs, and is worse than the wait.

**Why it stays.** A finite store cannot admit every upload that fits, never evict, and run every accepted job. The wait loses nothing, and the job says what it waits for.

**Test.** `tests/ledger/test_room_taken.py` shows the wait and its end.
