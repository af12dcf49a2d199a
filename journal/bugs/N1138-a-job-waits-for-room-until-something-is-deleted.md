# N1138: A job waits until something is deleted if later uploads take its room

Status: fixed. Found by a reviewing model.

**How it shows.** On a real ledger. The job says that it waits for room (P36). This is what [N831](N831-later-jobs-take-a-large-jobs-room.md), [N841](N841-reuse-keeps-a-waiting-jobs-room.md) and [N1422](N1422-answers-fill-a-store-of-unknown-size.md) left.

**Cause.** An upload cannot wait, so it takes any room that is free, and a confirmed cohort cannot be made to give it back.

**Tried, and not kept.** Only a refusal of the upload can keep the room. The narrowest rule refuses just an upload after which the cohorts alone would leave a queued job too little.
With it the test passed. But in a store of 10,000 bytes with 6,920 free, a queued job of 7,500 got another user's upload of 1,600 refused. That job waited for a table which never expires, so the refusals had no end.
This breaks the other half of P36, as [N76](N76-one-queued-job-stops-all-others.md) did for jobs, and is worse than the wait.

**Fix.** A finite store cannot admit every upload that fits, never evict, and run every accepted job. So the job fails, with the cause, once the cohorts that other users have completed since it was accepted
leave too little even if everything else were deleted. That is the test by which it would be refused if those were its own inputs. A time limit was not chosen, since it would also end jobs that wait as the manual says they may.
Any other job can still start once its user's data, or data that was there when it was accepted, is deleted, and it says how much must go.

**Tests.** `tests/ledger/test_room_taken.py`.
