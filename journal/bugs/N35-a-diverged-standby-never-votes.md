# N35: A diverged standby stays with a former candidate, and never votes

Status: open. Found by a tester.

**How it showed.** `test_a_former_primary_still_votes_after_a_copy_that_failed` failed once in nine runs. A former primary with diverged log followed one candidate, which then handed over to another.
That one said for five minutes that it was waiting for the former primary, which was running. There was no primary.

**Cause.** As far as the logs show, its WAL receiver stayed connected to the first candidate, although Patroni had the settings reloaded again and again. A standby that streams from another node may not vote.

**Fix.** None yet. The supervisor could restart a standby whose receiver stays with a node that it no longer follows.

**Test.** None shows it every time.

**For users.** Rarely, after two failovers in quick succession, the ledger has no primary, and `patroni.log` waits for a node that is running. Restarting that node should end the wait.
