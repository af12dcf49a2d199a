# N35: A diverged standby stays with a former candidate, and never votes

Status: fixed. Found by a testing model.

**How it showed.** `test_a_former_primary_still_votes_after_a_copy_that_failed` failed once in nine runs. A former primary with diverged log followed one candidate, which then handed over to another.
That one said for five minutes that it was waiting for the former primary, which was running. There was no primary.

**Cause.** As far as the logs show, its WAL receiver stayed connected to the first candidate, although Patroni had the settings reloaded again and again. A standby that streams from another node may not vote.

**Fix.** While there is no primary, the supervisor restarts a standby whose receiver has stayed for 10 s with a node that it no longer follows.

**Cost.** Such an election takes 10 s and a restart longer.

**Test.** That test, which meets the bug only by chance. With the fix it passed 36 of 36 runs, twelve at a time, and in 7 of them the restart took place.
