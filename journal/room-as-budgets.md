# Room as budgets

## The problem

Room in the store was decided inside every commit. Seven of its fourteen statements estimated an answer's final size, looked for a rival, yielded or
detected a deadlock, and each summed all of the job's rows. Every fix added a case ([N155](bugs/N155-a-second-sparse-job-fails-for-room.md),
[N233](bugs/N233-an-upload-makes-a-growing-answer-fail.md)), and none could be simulated. Two bugs stayed open: a job that fitted alone could fail
([N203](bugs/N203-misleading-first-tiles-fail-a-sparse-job.md)), and a large one could be passed without end ([N204](bugs/N204-a-large-job-is-passed-for-room-without-end.md)).
[The earlier entry](jobs-wait-for-room.md) still holds for how room is measured, and for the tenth that is kept free.

## Where the decision is made

| | |
| --- | --- |
| in SQL, under a lock | as before. One call, but no simulator reaches it |
| in Python, holding the lock between two calls | a coordinator that froze there would stop every upload and claim |
| an allowance of bytes for each coordinator | no shared state on the common path, but an upload could be refused while room lies idle in allowances |
| **read, decide in Python, write if the premises still hold** | chosen. Two calls, as the claim had before |

The allocator says by how much the free room may shrink before its grants are wrong, and the write checks only that. If the grants are so small that
every connection of PostgreSQL could make them at once, it takes the room's lock shared. The limit on a user's running jobs has a lock for each user.
The middle two were rejected on paper.

## Answers of unknown size

Nothing is estimated. An estimate from the first tiles was the cause of every case of N203, and reserving by one would refuse uploads for room that is never used.
A commit compares a counter with the budget. Beyond it the owner asks for more, and gets up to twice its size, but at most a sixteenth of the free room, and nothing
extra under a quota, where headroom could fail the user's other jobs. With no room it stops and keeps its segments.

If stopped jobs hold what one of them needs, the oldest that would then fit goes on, and as few others as possible start again. A restarted job remembers what it wanted, and
stops again only for more, so two cannot take each other's room for ever. A job under ten minutes old restarts no older one: the first version let a new, small
job throw away the work of one that only waited for an upload to go, and an existing test showed it.

In 600 simulated histories of an overcrowded store, with 22,591 jobs and a tenth of all decisions and commits lost to crashes, every job that fitted alone ended.
There were 2,219 restarts, at most four of one job, and they threw away 9 to 13% of the bytes written. That is the price of estimating nothing. Reserving by
an estimate would waste less on even answers, and was not raced.

A new attempt needs keys that no late DELETE can reach. The plan was a prefix in `store/keys.py`, which gateways, workers, backups and a leaving node would all have had to learn.
Instead the *job* gets a new name, `ID_xxxxxxxx`, for everybody outside the ledger. Workers then drop the old attempt's files as those of an unknown job, and no message changes.
The suffix is random, since a counter would come round again after a restore.

## The turn

This is backfilling with one reservation, as in batch schedulers. One waiting job has the turn, and the others share what it will leave once the earlier tables have expired.
Within that share the rule of the spare tenth applies again, so the smallest jobs are the last to stop.

- Holding room at once for distant expiries was [N95](bugs/N95-a-waiting-job-holds-back-the-others.md). So that waits for a day, in which users may delete.
- The share could be nothing. So after that day the job gives half of its spare room to the others.
- Counting the others' tables from the job's acceptance would find the share spent when the turn begins, and stop everybody. So the turn's start is stored.
- The store's measurement shows an expired table as free only seconds later, just when the turn matters. So a turn goes by the ledger's count for up to an hour.

**What the simulator found.** The first version restarted stopped jobs only in a claim that granted nothing else. Beside a steady stream of tiny jobs there is no such claim, and the large job
missed its time in 6 of 18 settings.

**What is not solved.** Where tables never expire, no time can be stated. Cohorts that arrive during a turn can use up the others' share, or end the turn. One user's large jobs
can have one turn after another. A store of unknown size restarts nobody for a day ([N1422](bugs/N1422-answers-fill-a-store-of-unknown-size.md)).

## What the claim, the commit and the archive cost

Milliseconds of PostgreSQL's CPU, by `python -m benchmarks.claim_and_commit`. One run each on a busy machine, so differences under a fifth mean nothing.
All three columns have prepared statements, [whose gain is apart](what-a-tiny-job-costs.md). The large table has 1,960,000 tiles in 98,000 segments.

| | before | with budgets | and archiving in batches |
| --- | --- | --- | --- |
| a claim of one job, with up to 30 queued and running | 2.3 | 2.0 | 2.3 |
| the same with up to 300 | 4.3 | 3.8 | 4.6 |
| the same with 20,000 more queued | 68 | 5.0 | 4.5 |
| a tiny job's only commit | 3.5 | 1.8 | 1.9 |
| recording a tiny table's archiving | 1.0 | 0.8 | 0.9 |
| a commit of one segment of the large table | 284 | 1.4 | 0.8 |
| a commit of 2,000 | 327 | 113 | 116 |
| its last commit, which proves that every tile is there | 1,150 | 580 | 660 |
| its takeover | 460 | 430 | 440 |
| what each of 51 workers must keep of it | 1,820 | 1,450 | 440 |
| recording all its archiving | 7,700 | 5,940 | 2,150 |

- A commit is one message of three statements, or six at a job's end, in place of fourteen. It takes no advisory lock, and names the workers only when they have changed.
- The claim stays two calls, and did not get cheaper for a short queue. Both reckon the free room, which grows with the running jobs and with the backlog's tables. One claim serves up to 32 jobs.
- Batches did not make a tiny table's archiving cheaper for PostgreSQL, which was the guess. They spare the coordinator a call for each table, and the store a look for each segment.
  With twelve users' tiny jobs, the claim is 2.7% of the coordinator's CPU, the commit 1.4% and the archiver about 2%. The scheduler is 17%.
- The takeover reads pages of 10,000 segments. No call can then outgrow its deadline. An array in place of a set cut the wait from 0.99 s to 0.63.
- A count and a sum of the tiles' numbers would make the last commit constant. It was kept exact, since a missing tile of a sparse answer would be a wrong answer.
  For 8 million tiles it takes 2.3 s of a call's 5. Counting bits of words instead took 1.8 s by itself, but 1.0 s against 0.66 within the real statement at 2 million, and was dropped.
- The archiver first rested between rounds whoever waited. On a pool of one machine every job waits for it, so now it rests only while nobody does.

`tests/ledger/test_costs.py` holds the counts of calls, statements and rows.
