# N1138: A job waits until something is deleted if later uploads take its room

Status: open. Found by a reviewing model.

**How it shows.** On a real ledger. The job says that it waits for room (P36). This is what [N831](N831-later-jobs-take-a-large-jobs-room.md), [N841](N841-reuse-keeps-a-waiting-jobs-room.md) and [N1422](N1422-answers-fill-a-store-of-unknown-size.md) left.

**Cause.** An upload cannot wait, so it takes any room that is free, and a confirmed cohort cannot be made to give it back.

**Why it is not fixed.** The only fix is to refuse the upload. The job may wait for a table that its owner never deletes, so one queued job could then get everybody's uploads refused without end.
That breaks the other half of P36, as [N76](N76-one-queued-job-stops-all-others.md) did for jobs. It was not built.

**Test.** `tests/open_bugs/test_long_waits.py`.
