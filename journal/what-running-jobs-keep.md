# What running jobs keep on a worker

**The problem.** Tasks take their memory at gates, but what a job keeps between its tasks was counted by nobody. A PCA's shares filled the disk
([N3054](bugs/N3054-a-pcas-shares-took-disk-outside-the-budgets.md)), and matrices' counts the memory
([N3055](bugs/N3055-a-workers-memory-grew-with-its-jobs.md)). A coordinator runs 64 jobs or more, and any of them may be on every worker.

## The options

Only the last was built. The others fell to the arguments given, and have no measurements.

| option | why not |
| --- | --- |
| A job waits for a `Room` of its own, which was the first proposal. | A job needs room on several workers at once. Two jobs can each hold it where the other waits. `Room` lets the most urgent claim go over the limit, but only one, so three jobs can still form a circle. The waiting workers would also look like stragglers. |
| Tasks hold the room, and not jobs. | A check holds the counts while it waits for another worker's product, which gives the same circle. |
| A cache of counts, whose miss reads and tests them again. | Waiting tasks keep what the cache has dropped, so it bounds nothing. The lists come only once, with the plan. |
| The planner refuses what does not fit. | It knows neither a worker's real disk nor the other coordinators' jobs. Going by the coordinator's own setting was the cause of [N3056](bugs/N3056-a-resting-archive-filled-the-workers.md). |
| **Memory up to a share, and beyond it mapped files that the cache lends room for.** | Chosen. Nobody waits, the system pages out what idle jobs keep, and the default cache holds the counts of 64 jobs of eight million markers twice over. |

`worker/inputs/paged.py` does that for both uses. An array is counted where it is allocated, and a finalizer gives its room back.

## The cache's bound is no bound for them

The first version refused an array once the cache had lent everything. A leader failed the job beforehand if, by an estimate, one block and one
part of the matrix exceeded both the memory for shares and the cache. We took one block on each worker to be all that a job needs. That was wrong three times:

- A lost worker's block must go somewhere, and a spare is four times as large ([N3070](bugs/N3070-a-pca-stalled-when-a-worker-died.md)).
- A block's size depends on where its missing calls lie, which no plan knows ([N3071](bugs/N3071-a-pca-with-uneven-missing-calls-never-ended.md)).
- The planner lets a matrix's part take half of the memory. Above 40 GiB that exceeds the default cache, so an accepted job could fail. This was found by reading.

A better estimate would have to allow for any number of lost workers, and would then refuse jobs that run well. So it is deleted. The cache lends
even more than it has, and stays empty until that is given back. Only the disk refuses. The price is that `worker.cache_bytes` does not bound a large
PCA, and that an array which turns out not to fit has emptied the cache first. A spare that does not fit does so every ten seconds.

## When the disk is full

**Shares** can be made again from any request, so they can be taken away. All workers order them alike: blocks before spares, then by the job's
rank, then by the order of the slots on that worker. One that finds no room drops the last of those behind it, and tries again. So the most urgent
job always gets whole blocks, as many as fit. An order by job alone would not do: a worker that stands in for another
could fill its room with halves of two blocks. A spare drops nothing, since it may be too large to fit at all, and would then destroy other jobs'
shares every ten seconds.

A holder that still has no room answers in one of two ways. If a more urgent job keeps something there, the request merely fails and is repeated,
since that job will end or fail. Otherwise it refuses. A leader then does without that worker for that slot alone, and offers it the slot again
every ten seconds. It gives up once more slots have been refused by every live worker of the crew than the spares make up for, and the step is ten
seconds old. A matrix's part counts as refused when no two others keep it and the leader has no room. As with any error, the job fails when leaders on
two machines have each given up three times. That leaves a restarting worker time to come back. A large pool takes longer, since it tries fresh leaders first.

**Counts and lists** cannot be taken away from the tasks that use them. If neither the memory nor the disk has room, they stay in memory, beyond
the budget. Refusing them would bring back the circle.

## What it gave

| run | before | after |
| --- | --- | --- |
| a PCA of 24,000 x 24,000 on disks of the documented size, with full caches | no step in 95 s | 2 s |
| 36 matrices of two million markers on workers of 512 MiB: a worker's own memory, of 1,037 MB allowed | 1,277 MB | 725 MB |
| such a PCA with caches of 100 MB on roomy disks, and one or two of four workers killed | stood still under the cache's bound | done within 22 s |
| the same on disks of 110 MB, with one worker killed | not run | 9 s |
| three of them at once on those disks | not run | 62 s |
| one on disks of 30 MB | not run | fails with the cause after 51 s |

Each is one run on a busy machine. A plain table takes none of these paths.
