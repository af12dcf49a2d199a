# Jobs grow, and give way to more urgent ones

This replaces what [jobs that share the pool](jobs-that-share-the-pool.md) says about ranks.

**The problem.** Measured from outside on `3f03ce4`, one user's burst slowed others' small jobs 5x, and a job took 85 s on the 72 workers that it was
admitted with while a third of the pool idled. Reading the rewritten scheduler showed four ways in which one job still paid for another:

1. A small job's product waited at each of its 36 workers for a large job's, up to 0.4 s, and a whole small job takes 0.13 s.
2. Placement avoided workers with any backlog, even of jobs that would yield. So a small job's workers, and with them its cache, depended on its neighbours.
3. A large job took workers that were doing a more urgent job for stragglers, and repeated their work.
4. A rank started from the wall clock. A researcher who always kept five small jobs waiting held another's large jobs to 2.5% of the pool in a model of
   the queue (`tests/scheduling/test_fairness.py`).

## Taking the core

| option | verdict |
| --- | --- |
| stop the product and repeat it | loses 0.2 s on each worker for a small job that needs 0.03, and a stream of small jobs would let no large product end |
| a lower `nice` for large jobs | a process may not raise its priority again, and on shared machines it would also yield to other people's programs |
| shorter tasks | each costs 8 ms whatever its size |
| **pause it** | chosen. The kernel already polled a flag in order to stop, so pausing is three lines of C. A paused product keeps its memory, so the gates now count memory and cores apart |

Only pausing was built. The others were ruled out by the figures above.

## The clock of the ranks

The first guess was to start a rank at the middle of the job in service. The test of equal shares still gave 2.5%: whenever the large job was first in line, the next small
one started from the same point again, for ever. Fair queuing needs each user's last finishing time. Remembering it for good would punish whoever had used an idle
pool, forty times over. So only those jobs count that have passed the job that is now first. Shares in the model are then 50% within 8 points, for 1 to 100 jobs
waiting and sizes that differ twentyfold. A job that its owner had deleted was forgotten, so a script that deleted each at once could get more than its share, until [N205](bugs/N205-researchers-pass-a-large-job-without-limit.md).

## What a rank reaches

| a job waits for | what a more urgent job gets |
| --- | --- |
| a core | The other job's product is paused within milliseconds, and goes on afterwards. This needs room for both in `worker.memory_bytes`; without it, the job waits for one product, under half a second. |
| its inputs | Its chunks are asked for at once. While it can use every core of a worker, other jobs put off their own fetching there, for up to five seconds. Tiles to be checked wait for up to a second. |
| the archive's use of a worker | Before each tile, copying gives way for 0.2 s to any other job that has under five seconds left. |
| the store | While a cohort is being uploaded, archiving and long downloads use a quarter of their streams, beside those that a slow worker holds up. Tiles that a job waits for do not give way. |

Transfers that have begun are not interrupted, and a worker serves the chunks that others ask of it in the order of their requests. S3 has no priorities,
so kinmul can only send it less.

## Joining and leaving

A group that left at once, whenever another job came, would throw away its cache for a job that is mostly over in a tenth of a second. So leaving is lazy. Workers tell a job's
owner how much more urgent work they have. The owner stops the clocks of their tasks, and counts that time when an idle group decides how many stripes to take over. A new group is
simply an idle group, so joining needed no mechanism of its own. In simulated time (`tests/scheduling/test_policies.py`), a job of two groups that lost one for good took 0.99 of the time
that the other needs alone, with 47 products repeated; without counting the lent time it took 1.10, with 84.

We did not stop dealing to workers that are lent. A more urgent job that is stuck, say for want of a checker, would then stop every job behind it.

**Found on the way:** workers gather reports for a share of the job's remaining time, and lateness was judged by the present share, although the worker had been told an earlier and longer one.
Near a job's end, prompt workers were therefore marked late.
