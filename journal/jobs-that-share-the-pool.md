# Jobs that share the pool must not be planned as if alone

*Replaced by [a tile goes from worker to worker](a-tile-goes-from-worker-to-worker.md).*

**The problem.** On 142 one-core machines, 1,000 jobs moved 880 GB, and the machines spent eight times as long on that and on
their upkeep as on arithmetic ([teams-and-bytes.md](teams-and-bytes.md)). The planner spread each job as widely as made that one job
fastest, so the same cohorts were copied again and again.

**A model first.** A run at that size takes an hour to arrange. `python -m benchmarks.dry_traffic` (last in `638f700`) takes a minute: it drives the real
planner, placement and job machine over the benchmark's traffic, on machines that only add up the cost model's prices, and keeps a cache
of chunk names for each worker. For the run above it gave 755 GB. Its times were 2.5 to 2.8 times too short for the large class, since it
knows no uploads, no upkeep and no busy store. **Every figure here is the model's** unless it says otherwise: 1,000 jobs in 330 s,
samples x 0.2, 600 workers on 150 cores, 120 MB/s, seed 1. Its p99s move by a tenth with any small change.

It showed at once what we had not suspected: the *checks* fetched nearly as much as the raw blocks, and under the uncoded yardstick
nearly half of everything.

| GB | before | after |
| --- | --- | --- |
| the cohort that every point reads whole | 589 | 268 |
| a point's own blocks of the other | 489 | 152 |
| the bands that a check reads | 469 | 126 |
| spares insuring the last stripe | 213 | 59 |
| borrowed points | 89 | 42 |
| pieces, and table chunks to and from the store | 265 | 264 |

## What we changed

| | GB | CPU-s | p99: small, medium, large | large: median, workers |
| --- | --- | --- | --- | --- |
| before | 2,115 | 24,400 | 2.0, 7.7, 13.6 s | 2.7 s, 78 |
| checkers and seats | 1,987 | 23,200 | 2.2, 5.4, 13.5 s | 2.5 s, 78 |
| checkers and seats, a price | 1,154 | 15,600 | 1.4, 2.7, 11.8 s | 2.6 s, 34 |
| a shared cache alone | 1,392 | 18,500 | 1.4, 4.0, 8.8 s | 2.0 s, 78 |
| checkers and seats, a shared cache | 1,244 | 17,200 | 1.2, 2.9, 8.1 s | 1.8 s, 78 |
| **all three** | **911** | **13,600** | 1.1, 2.5, 9.9 s | 2.2 s, 34 |
| uncoded, before | 3,107 | 32,300 | 7.0, 9.9, 27.3 s | 4.1 s, 119 |
| uncoded, all three | 812 | 12,100 | 1.1, 2.7, 8.9 s | 2.3 s, 35 |
| p, q ≥ 2, all three (3,000 GB before, with smaller caches) | 1,011 | 18,600 | 1.4, 6.0, 14.7 s | 3.3 s, 34 |

The yardstick gained most, and is now a little ahead of the code.

**A shared cache** (`worker.share_cache`). A worker that lacks a chunk tries to hard-link it from the caches beside its own. One folder for
all would need a bound and an expiry kept across processes; asking a neighbour over loopback would still write four copies. With links each
worker keeps its own books, and the last to drop a chunk frees it. Files are hashed when read, so a neighbour is trusted no more than the disk.

**Checkers** (`scheduling/readers.py`). A check reads a whole band, of which a raw point has multiplied one block. It now goes to a worker
that has checked that band, or to a spare that read it to insure the stripe. Where fetching the band takes longer than a check, it queues
behind up to two others there: without the queue the checks fetched 222 GB, with it 126. Gathering several bands on one checker saves sketches, but
on slow links it cost 158 GB for 128 and a tenth on the medium class's median, so it is done on fast links only.

**Seats** (`scheduling/placement.py`). Lots are drawn for machines, not workers, and a machine is warm if any of its workers is. The lot
that picks a crew is no longer the one that orders it, so a machine's rows do not shift when the crew grows. A crew with more workers
than machines could have two of one machine in a team, where one fault took two spares; they are now dealt to different teams.

**A price** (`CROWDING` in the planner). While other jobs are running, a CPU second counts as up to 0.12 s of turnaround. An idle pool charges nothing more than before,
and 150 jobs that each had the pool to themselves took as long as before (medians 0.18, 0.82 and 1.53 s for 0.20, 0.79 and 1.82).
This one is a trade, which the largest jobs pay for:

| price | GB | p99s at 3 jobs a second | p99s at 4.5 jobs a second |
| --- | --- | --- | --- |
| 0 | 1,244 | 1.2, 2.9, 8.1 s | 1.9, 4.9, 11.3 s |
| 0.06 | 979 | 1.2, 2.3, 8.6 s | 1.4, 3.0, 10.7 s |
| **0.12** | 911 | 1.1, 2.5, 9.9 s | 1.3, 2.8, 12.7 s |
| 0.27 | 852 | 1.0, 2.6, 11.1 s | |

By the model alone 0.06 is as good or better. We kept 0.12 because real machines were busier than the model's, and because the store, which the model
leaves out, sends most of the raw blocks. That is a judgement, and no run has tested it. It is a price for a worker's second and not a share of the pool, since the same
share of 16 workers would have a job give up several of them for one small neighbour. It follows the pool's state at that moment, with no
average over time, so that jobs which only follow one another are not taken for a crowd.

With 5% of the model's machines impaired, the large class's p99 was 1.08, 1.11, 1.05 and 1.06 times the healthy one (seed 1 at two commits, seeds 2
and 3), and the others' within 0.3 s. The model has no silent parents in a chunk's tree, so real faults cost more.

## What did not help

Each against 900 to 990 GB without it:

- **Rendezvous hashing with real weight**, a second between the first machine and the last: 986 GB for 989. Workers' reports of what they hold already bring a cohort back to its machines.
- **Counting a cold cache five times** in placement: 989 GB for 1,009, and no job was quicker. With ten times, and about twice our price, crews
  shrank to ten warm workers: 585 GB, and a large p99 of 68 s.
- **Seating cold workers as spares**, and tripling or thirding the weight of a backlog: all within 2% in bytes and 6% in mean turnaround.

Not built: fixed cells of 16 machines, in which a point would meet the same blocks in every job. We reckoned a further fifth of the bytes and a tenth of the CPU,
for one fixed code and a layout that shifts whenever a machine joins.

## With real processes

Twenty workers on five cores of a busy machine, `link_bytes_s` 120e6, 60 jobs at samples x 0.05, one run each, all tables right. The bytes are all
that crossed loopback, with uploads, the store's inner hops and reading the tables.

| | GB | workers' CPU-s | large: median |
| --- | --- | --- | --- |
| before | 17.2 | 180 | 8.1 s |
| checkers, seats and the price | 16.5 | 172 | 7.8 s |
| and one cache for all twenty | 7.7 | 123 | 4.3 s |

On so small a pool crews are small anyway, and the model too expects little of the second row (7 GB for 8). So this confirms the shared cache, and
that nothing broke; the price can show only on a large pool.

## The largest jobs

Plans for 300 one-core workers with 3 GB each, at 120 MB/s. All fit, and we changed nothing for them.

| with itself | code | a task's inputs, at most | forecast | moved |
| --- | --- | --- | --- | --- |
| 200,000 x 60,000 | the planner's: 12 teams of 1 x 21 in 25 | 0.60 GB | 16 s | 266 GB |
| | 16 x 16 in 300 | 0.84 GB | 70 s | 1,003 GB |
| 60,000 x 200,000 | the planner's: the same, with two primes | 0.42 GB | 8 s | 142 GB |
| | 16 x 16 in 300 | 0.98 GB | 53 s | 913 GB |

Under 16 x 16 every share mixes all of A, so each worker must fetch all 3 GB, and its cache must hold that.
