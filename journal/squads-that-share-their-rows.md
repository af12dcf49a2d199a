# Squads that share their rows

**The problem.** On [96 eight-core workers](where-the-time-goes.md), the related pairs of a million people took as long as their bytes. The workers received 2,490 GB, or 57 times the cohort,
at 70 to 100 MB/s each. A square share of the triangle needs only 6.3 GB a worker, and the median worker received 24.

## Where the bytes came from

`tests/scheduling/fetching.py` plays the real planner and scheduler on cold workers. Each fetches one band of rows at a time, at a given rate and in the order of its tasks, and the model notes which task wanted the band first.
It plays a million people on 96 workers in about a minute. It leaves out the tiles' way to their checkers, the CPU for each band, and all work before the job. The figures here are at 80 MB/s, with a cache of 18 GB.

| gigabytes of rows, first wanted by | before | with squads |
| --- | --- | --- |
| checks in the group's own region | 869 | 664 |
| a worker's own tiles | 272 | 240 |
| helping another member, mostly as a spare | 219 | 155 |
| repeats and parity in the own region | 3 | 8 |
| any task in another group's region, mostly in the job's last third | 400 | 294 |
| a band that had been evicted | 0 | 0 |
| **all** | **1,762** | **1,361** |
| the median and the worst worker | 18.5, 20.9 | 14.2, 16.8 |
| the job's seconds | 261 | 209 |

Checks lead the table partly because they are given out early, and so want a band before the worker's own tile does. The cause is simpler: **every member of a group read all the rows of its region,** which is 15.5 GB.
The grid would give a member half of them. But a sampled job makes tiles too fast for two spares to receive, so all six members check, and the least busy one got any tile. Spares also helped at any point.

**The tiles are the rest.** 119,805 tiles of 2,048² at the cost model's 1.3 bytes an entry are 650 GB. With the rows that makes 2,410, where 2,490 were measured. We had taken all of it for rows.
So evictions and relaying can explain little, although the workers beside a store node had only 14 GB of cache. The pilot and the markers' classes read a few hundred rows, and recounts read the worker's own disk.

The model was made before the next run on real machines. For 100,000 people on 24 workers it gave 68 GB before the change and 55 after, to which the tiles add 7. The machines then received 65 and 56.

## What we changed

**Squads.** In a sampled job on several machines, the members that have the same block form a squad: two workers of the grid and one spare. They check each other, and the spare helps the other squad only if that is twice as far behind.
The squads divide the longer side of the region. So a worker needs three quarters of a square region's rows, and two thirds where one side is twice as long. This is only an order of preference among workers
that may check the tile. A late, failing or full member is passed over as before, and the rule of [who may check](who-may-check.md) is untouched.

| in the model; each row adds to those above | 400,000 on 48 workers | 250,000 on 24 | 100,000 on 24 |
| --- | --- | --- | --- |
| before | 131 s, 474 GB | 105 s, 190 GB | 38 s, 68 GB |
| checks stay in the squad | 119, 404 | 85, 152 | 38, 65 |
| and so does help | 118, 396 | 89, 151 | 33, 56 |
| and the squads divide the longer side | 108, 369 | 82, 144 | 32, 55 |

**Chunks go straight to the disk.** A sampled job reads whole bands from the disk, but a worker without neighbours kept new chunks only in memory. So it first read and hashed a band of files that did not exist.
It then copied, hashed and wrote each chunk by itself. Each chunk also took fresh memory, whose page faults come while the interpreter's lock is held.
Four processes that fetched 0.7 GB each from one another and then read the bands needed 9.8, 8.3 and 8.4 CPU-seconds a gigabyte before, and 7.8, 7.0 and 6.9 after, in turn on a busy machine.
On a real worker, the line that allocates an expanded chunk fell from 21% of the lock's samples to 1%. The digests that are tested are the same: on arrival, and whenever a band is read.

Our first version of that was worse where the disk cache is tiny, since new chunks pushed each other out before their use. With 30 MB of cache for a cohort of 120, six local workers moved 4.6 and 5.3 GB, against 3.0 and 2.7 before.
Now chunks still wait in memory if that has more room than the disk cache, and the same job moves 3.0 and 2.8.

**Both together, on 24 eight-core machines,** for 100,000 people at 175,000 markers. Each version ran once, the old one first, and both answers were recounted.

| | the job | received | into each worker | the workers' CPU |
| --- | --- | --- | --- | --- |
| before | 41.1 s | 65 GB | 69 MB/s | 1,727 s |
| after | 28.9 s | 56 GB | 81 MB/s | 1,522 s |

The upload, which neither change touches, was also quicker in the second run (36 s against 51). So the machines may have flattered it.
On a second set of machines, the new version took 36.3 s and received 54 GB, and on a third 42.4 s and 51 GB, while the host took 17% of the cores. Neither had a run of the old one beside it.
With a rack lost, the third set took 46.8 s. **The fall in bytes is sure, and the gain in seconds is not yet.** The million was not run again for this entry.

**What it costs.** Jobs that are not sampled are scheduled exactly as before. With rows that cost nothing, we played sampled jobs on 4, 6, 7, 8 and 24 workers, healthy and with a slow worker, a dead one or a lost rack.
Their times moved by −5% to +8%. The worst cases were a lone slow worker in a job of one or two seconds. The fault simulator draws no sampled plans, so we ran 3,000 of its seeds once with squads in every grid. All passed.

**On one machine, squads were slower, and the model had not shown it.** We had expected a small gain, since each worker prepares fewer bands. From a bed to the .kin0, 100,000 people of three ancestries took 84.5, 76.8 and 91.5 s
with both changes, and 77.4, 78.1 and 71.9 without, in turn. In the worst run the products took the same CPU, but the checks took 318 s against 202, and cores stood idle. We did not find the cause.
The model charges a maker nothing for its checks, so it cannot show a squad that is overloaded by them. One machine now schedules as before, which we did not time again. **A pool with fast links may have the same loss. That was not measured.**

## What we tried and left out

| idea | result |
| --- | --- |
| Squads in every job | A dense table of 60,000² moved 20 GB instead of 23 in the model, but took 13.0 s instead of 12.6, and 5.7 instead of 6.1 on 96 workers. Five tests of the scheduler failed, one for a last wave that took 17% longer than without a code. |
| A mild preference for the squad, as spares already had for their block | 174 GB for 250,000 people, against 152. Queues differ by more than any such margin while workers wait for rows. |
| A dense job's tasks get the grace for new bands too | 12.1 s and 5.9. Even if hardly a task were called late, it would be 10.4 and 4.8. That is 2 s of a wait of 40 to 60. |
| No group takes over another's stripes | 253 s for the million, against 209. Idle workers then replaced the laggards, and fetched all their rows. |
| Taking over is priced by the rows that it needs | 214 s by itself. |
| Only a member that is long stuck is replaced | 204 s by itself. |
| The last two together (`experiments/priced_handover`) | 185 s and 1,278 GB, and 96 s against 108 for 400,000. But with fast links and one group four times slower, 300,000 took 28 s against 21. The scheduler would have to measure the rate of fetching, and not assume it. |

## The rate of fetching

With the same four processes, a gigabyte costs the event loop 3.3 to 3.9 s, or about 5 ms to fetch one chunk and serve one. No single part is large. We took each out in turn, for a bound on what mending it could gain.

| taken out | the loop's CPU-seconds a gigabyte, in two runs |
| --- | --- |
| nothing | 3.9, 3.9; and 3.1 to 3.4 in three earlier runs |
| the link's queue | 3.0, 2.8 |
| writing a body in slices of 256 kB | 3.6, 3.1 |
| ranking a chunk's homes | 3.5, 3.1 |
| the system calls that `pathlib` adds | 3.6, 3.4 |
| all four | 2.8, 2.5 |
| the threads, so that the loop reads, hashes and writes | 3.9, 5.2 |

On a real worker the loop used only half of a core, so we guessed that six transfers at a time were too few. With 24, on the second set of machines, the pairs took 39.6 s against 36.3, at 66 MB/s against 62.
The dense table's job took 13.6 s against 18.0, but the host took 10% of the cores in that run and 20% in the other. Those are single runs, and more transfers make small jobs wait, so we kept six.

All four parts together would gain a quarter, and we built none. pyqwest already decrypts without the lock, but hands each part of a body to Python, even when it is asked for a whole reply. **The aim of 4 CPU-seconds a gigabyte is missed.**

## What is left

- **Rows.** Squads need 11.3 GB a worker for the million, and the model's workers fetch 14.2, because of the job's end. Fixed pairs of workers with a square each would need 8.9, which is the least if a second machine checks everything.
  They would need another layout than the grid's.
- **The job's end.** In the run of 36.3 s, the last worker received 1.6 times the median's bytes, and 14% of the cores had no task. It had probably taken over stripes whose rows it lacked, as in the model.
- **The rate matters most.** At 250 MB/s the model's million takes 60 s, and its workers fetch 11.3 GB, since hardly a task is late. Add 27 s for the tiles at that rate. Larger requests would save the work for each chunk,
  but a band's 64 chunks have their homes on as many workers. Homes would have to be given to runs of chunks.
- **A dense job still takes fresh memory under the lock,** since its chunks stay in memory. With a cache that was already full, the four processes got 241 and 262 MB/s instead of 152 and 211.
- **Fetching only the drawn markers** would cut the rows to about a quarter, and all bytes by half, since the tiles stay. But a sample's margin is a sum over all its markers, and a chunk's digest covers whole rows.
  So two machines would have to prepare each band and agree on a digest of the result, by their separate code, and recounts would have to fetch single rows. That is a new step of a job, with a new guarantee to prove. It was not built.
- **A machine of 96 cores** has twelve workers that share one cache, so it needs at most 3.7 GB of rows for each. There the tiles' 6.8 GB a worker would be the larger part. That was not measured.
