# N370: Beside a long job, a researcher's tiny jobs pay for another's batch

Status: fixed. Found by a testing model (lead 8 of [R10](R10-leads-that-nobody-has-followed.md)).

**How it showed.** Only in the ranks, not on a cluster. A job of 10,000 s runs, and a batch of 101 jobs of 1 s passes it. Near the batch's end Ann runs one job of 1 ms. Her next, at 110 s, gets the rank 4,001, and a third researcher's job of 1 s gets 150. So her tiny jobs wait behind everybody's medium ones for an hour (P36).

**Cause.** The clock of fair queuing stands at the start of the job in service, so the batch carries it far ahead, and Ann's rank with it. When the batch ends, the clock falls back. Her next job still follows her last one's rank, which since [N205](N205-researchers-pass-a-large-job-without-limit.md) counts for as long as the long job runs.

**Fix.** A job starts no further behind the clock than its researcher's own work explains: all that they have had done since the oldest running job was accepted. Ann's rank is now 110.08.

**Not chosen.** A clock that never falls back would leave everybody close to the long job's rank after one large batch, and then all tiny jobs would wait for the long one. Adding up only the latest 20 jobs would let one job after another starve it.

**Cost.** A submission reads up to 200 of its researcher's jobs, and as many deleted ones, where it read 20. Whoever has submitted more than that beside one running job is ranked as before, and can still meet this.

**Test.** The last two tests in `tests/scheduling/test_fairness.py`, and the last in `tests/ledger/test_precedents.py`.
