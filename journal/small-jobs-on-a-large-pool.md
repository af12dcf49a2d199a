# Small jobs on a large pool

**The problem.** Small jobs should be read within 0.6 s while large ones run. On 600 stand-in workers (`benchmarks.large_pool`, on a busy machine) twenty 2,000² jobs a second took 2.8 s to be *accepted*, and half never ended in the run.
On 152 real workers under heavy traffic, accepting took 0.2 s in the median and 1 s at worst, and completing a 10 MB upload 1 to 6 s.

A trivial request waited 0.1 s for the coordinator's event loop. Accepting a job is some thirty turns of that loop, since each call to the ledger takes several. So whatever fills the loop is multiplied.

## Planning priced 1,500 candidates

It was a quarter of the coordinator's samples, and nobody had seen it, since six workers have forty. There are three codes, up to forty cuts and fourteen counts of groups. A thread does not help, as it holds the same GIL.

`planning/search.py` prices a few cuts at every other count, then all cuts at the best count, then the four best at the counts nearby, and repeats until the count stays. Groups of seven or eight are tried only if the job takes over half the pool.

| CPU ms on 600 workers, and candidates | before | after |
| --- | --- | --- |
| 2,000² | 27, 276 | 3.4, 48 |
| 12,000² | 122, 1,244 | 12, 77 |
| 200,000² | 139, 1,520 | 28, 205 |

All nine shapes that were timed kept their plans. Of 120 random ones on 40 to 1,000 workers, ten got another, which the model prices 0.2 to 6.7% higher. A pool of up to three groups is still searched whole.
Exact bounds would have repeated the cost model in a second place. A process for planning would have freed the loop, but left each job its wait.

## The rest of the profile is flat

A 2,000² job then cost 85 calls and about 50 ms: a quarter in its scheduler, a fifth in calls, 5% in the API, and no function above 7%. Views and the census, which we had suspected, were 3%.

| option | |
| --- | --- |
| Narrower plans for small jobs | One group for six would cut the calls sixfold. But a small job is usually cold, and then gains most from many links. Not built. |
| Rationing each turn of the loop | Setting up a job on 600 workers is one step of 0.2 to 0.4 s. And lateness is judged by the loop's lag, which would no longer show a job's own delay. Not built. |
| More coordinators on the machine | Each would still have both an API and large jobs, and be one more witness. |
| **Deputies** | Chosen. |

A **deputy** is a child process with its own sessions to the workers, which runs the schedulers. It has no connection to the ledger. The coordinator claims, renews and commits for it, so no fence, mark or guard has a second copy.
There are up to three, and one is kept free of jobs on over 48 workers. If one dies, its jobs' leases lapse and they are claimed again. One that is silent gets no job after 0.6 s, and is killed after 20.
A crash in a job's own step counts against that job, and no longer takes the API down.

600 stand-ins on 32 idle EPYC cores, both with the new search, three alternating runs of 4 s. Seconds of the 2,000² jobs, until done since nothing can be read:

| | one process: median | worst | deputies: median | worst |
| --- | --- | --- | --- | --- |
| 80 by themselves | 0.16, 0.12, 0.15 | 0.27, 0.21, 0.36 | 0.12, 0.12, 0.13 | 0.30, 0.19, 0.26 |
| 16 beside the users' mix | 0.15, 0.16, 0.16 | 0.65, 0.66, 0.78 | 0.13, 0.14, 0.15 | **0.31, 0.28, 0.32** |
| 16 beside 200,000² | 0.39, 0.44, 0.49 | 0.73, 0.86, 1.54 | 0.29, 0.30, 0.31 | **0.31, 0.43, 0.37** |
| the same, until accepted | 0.08, 0.10, 0.11 | 0.46, 0.44, 1.12 | 0.02, 0.03, 0.03 | **0.04, 0.04, 0.05** |

A stand-in cannot pause a product as a worker does, which is 0.2 s of the third row. The large job took 5.6 to 6.0 s without deputies and 5.7 to 6.1 with them.

**What they cost.** A tenth to a half more CPU in all, about 100 MB each, and three more connections to each worker. Each learns of the others' jobs only from the workers, as coordinators do, and keeps its own record of their health.
So they start only on pools of 64 workers.

**Wrong guesses.** At first the coordinator kept narrow jobs for itself; the run on real workers showed that those alone fill its loop. And all deputies connected at once, which the stand-ins' one process could not answer. They now start in turn.

## On the workers

On six real one-core workers, 1,000 x 1,500 took 0.14 s until read, and 0.21 (at worst 0.31) beside 40,000². Its products took 73 ms for 58. So a small job does pass a large one there.

**It does not pass on the link.** `benchmarks.waits` on five machines of a pool of 600 gave these mean milliseconds for a small job's product:

| | whole | the cohort's index | rows | its turn | threads | sync |
| --- | --- | --- | --- | --- | --- | --- |
| all cohorts cold | 1,167 | 112 | 736 | 66 | 216 | 24 |
| the same traffic again | 213 | 5 | 35 | 49 | 110 | 9 |

We had guessed that syncs waited behind the cache's writes. But an index of a few kilobytes took 112 ms while the machines moved 150 to 200 MB/s each way. Eight workers keep 48 chunks in flight, and a home serves them without regard to rank. That is not mended.
In that run deputies kept accepting at 0.05 to 0.08 s in the median.

## Uploads

Completing an upload is about eleven requests to the store, one after another: the bucket's owner, the index, and two marks. Neither mark can go without letting some old disk pass unnoticed.
With an idle Ceph that took 0.2 to 0.4 s, and beside the archiving of a 5 GB table 1.5 to 5.5 s.

On 600 workers and 28 store nodes it was worse: a listing took up to 2 s, 20 MB took 8 to 20 s, and once three store nodes were short of CPU, 40 to 100. Reading the archiver showed five causes.

| cause | now |
| --- | --- |
| Its streams, 140 for each coordinator, were sized for tiles of 2 MB. A segment has up to 64. | A large one takes up to four streams. |
| A call was late by its number of tiles. So a large segment was always late, and was sent by both holders. | Lateness goes by bytes. |
| Late calls did not count against the share for yielding, and a write that outlasted its call counted nowhere. Both would pile up at the slowest disk. | The share follows how long marks take (`pacing.py`), halves when a call runs out of time, and late calls at most double it. |
| It looked for uploads in the loop that waits for marks. | It looks four times a second, whatever else it waits for. |
| For the same reason it went on archiving deleted tables, and had two computed again. | They are dropped within a second. |

They were timed only together, and only on one very busy machine: `busy_store --replicated --store-cores 2`, with tables of 26,000² and uploads of 12 MB.

| three pairs of runs; seconds: median (worst) | before | after |
| --- | --- | --- |
| an upload, of 4 to 7 | 2.0 (2.7), 2.1 (4.1), 2.1 (2.7) | 0.9 (1.7), 0.6 (1.4), 0.7 (1.5) |
| the slower of one or two tables, until archived | 12.0, 8.7, 9.2 | 16.7, 10.6, 11.8 |
| the machine's load at the start | 61, 37, 74 | 191, 94, 82 |

So a table that nobody waits for is archived a fifth to two fifths later, though some of that may be the load. A first version ended the pacing once a table had waited 30 s; that would have brought the pile back just when the store is sick.

Two smaller changes were not timed by themselves. The bucket's owner and its marks are listed side by side. And a gateway gives its next write to the user who has fewest under way, where a small upload had queued behind a large one's chunks.

## Not gained

- **The command's start.** Of 700 modules none takes over 5%, and two thirds of the time is numpy, pydantic, typer, httpx and the standard library.
- **A process's first read** imports its decompressor, which is 25 ms here. That now happens while the job runs. Whether it explains the second that was seen across machines is not known.
