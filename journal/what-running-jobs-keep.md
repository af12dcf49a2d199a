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

## When the cache has lent everything

**Shares** can be made again from any request, so they can be taken away. All workers order them alike: blocks before spares, then by the job's
rank, then by the order of the slots on that worker. One that finds no room drops the last of those behind it, and tries again. So the most urgent
job always gets one whole block on each worker, which is all that it needs. An order by job alone would not do: a worker that stands in for another
could fill its room with halves of two blocks. A spare drops nothing, since it may be too large to fit at all, and would then destroy other jobs'
shares every ten seconds.

A leader fails the job if one block and one part of the matrix exceed both the memory for shares and the cache. Their sum would be the natural
bound, but an array lies wholly in one or the other, so a job between the two bounds could wait for ever. The price is that a PCA which ran on a
roomy disk with a tiny `worker.cache_bytes` now fails, and says what to raise.

**Counts and lists** cannot be taken away from the tasks that use them. If neither the memory nor the cache has room, they stay in memory, beyond
the budget. Refusing them would bring back the circle. That takes a cache of under 40 bytes for each marker of all running jobs, or one that PCAs have filled.

## What it gave

| run | before | after |
| --- | --- | --- |
| a PCA of 24,000 x 24,000 on disks of the documented size, with full caches | no step in 95 s | 2 s |
| 36 matrices of two million markers on workers of 512 MiB: a worker's own memory, of 1,037 MB allowed | 1,277 MB | 725 MB |

Each is one run on a busy machine. A plain table takes none of these paths.
