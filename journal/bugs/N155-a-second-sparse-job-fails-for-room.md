# N155: Of two jobs with a minimum that outgrow the store together, one fails

Status: open. Found by a tester.

**How it showed.** Two kinship answers of 29 MB each grew side by side in a store of 40 MB. One job ended, and the other failed with "does not fit" (P33).

**Cause.** Since [N149](N149-a-sparse-answer-fails-for-others-data.md) a job whose answer outgrows its room waits, and keeps the room that it has. Two could wait for each other for ever, so only one may. A job also fails if its first tiles suggest an answer larger than any table may be.

**Fix.** Letting both wait was tried, and they stalled for good. The second would have to give its tiles up and begin again.

**Test.** `tests/cases/second_sparse_job_fails_for_room.py`, which is expected to fail.

**For users.** In a nearly full store, a job with a minimum can fail with "does not fit" while another such job runs. Nothing is lost; submit it again once the other has ended.
