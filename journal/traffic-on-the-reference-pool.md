# What makes the tail under traffic

The aim is an impaired p99 within 1.10 times the healthy one, and healthy runs that differ by under 1.15 times at p90, job by job. **That has not been shown yet.**
This entry has each round so far. All ran on the reference pool: 110 one-core workers and 12 store nodes on virtual machines with links of 120 MB/s. The traffic is
seed 1 of `benchmarks.traffic` at real sizes, with rare variants. Tables of up to 10⁹ entries were compared in full and larger ones by random blocks. No entry was wrong.
Each row is one run, and a p99 of so few jobs is the worst of them.

## First series: 120 jobs in 420 s

That kept the pool about 60% occupied, where a third was asked for. The records of this series were lost, and its figures are from notes.

| seconds, p50 / p99 | small | medium | large, worst |
| --- | --- | --- | --- |
| healthy, at `a12e557` | 2.07 / 6.75 | 6.3 / 31.9 | 54 |
| healthy, after change 1; the first 71 jobs | 1.18 / 6.47 | 6.7 / 30.0 | 50.8 |
| impaired, after changes 1 and 2; the same jobs | 1.46 / 8.33 | 8.5 / 27.3 | 53.0 |

1. **Pausing a product was not enough.** A small job's products got 11% of their cores. The rest went to a large job's fetching, which runs in the event loop and in the
   operating system, where it cannot be paused. A job now asks for no inputs while more urgent jobs can use every core of that worker.
2. **Small uploads took 3 to 5 s** while large tables were archived and read, since a write to the store then took up to 2.7 s instead of 0.12. Downloads now yield to uploads, as the archive already did.

Job by job, the impaired run took about 1.18 times as long as the healthy one.

**Readers.** 110 clients that read archived tables got 579 MB/s together, and 12 got 537. None failed. That meets the aim of 80%.

**A burst** of 51 jobs in 20 s, with 15 workers frozen, left others' small jobs a median of 3.1 s and at worst 9.0, which is 1.4 times their quiet p99. But it filled the store,
so that three jobs failed and one table could not be read. [Jobs now wait for room](jobs-wait-for-room.md). The freeze also came at the burst's start and not at its peak. The burst has to be run again.

## Second series: 120 jobs in 600 s

The machines were 20 to 24% busy. They were also faster than those of the first series, so compare only within a series. The records (`benchmarks/results/reference-pool/traffic` at 9484253) are kept.
The first two rows are the first 80 jobs, at `e42e8f0` with change 3.

| seconds, p50 / p99 | small | medium, with lookups | large, worst |
| --- | --- | --- | --- |
| healthy | 0.67 / 2.77 | 2.82 / 19.0 | 20.4 |
| impaired | 0.73 / 2.50 | 2.57 / 17.1 | 26.6 |
| healthy, after changes 4 to 7; all 120 jobs | 0.71 / 4.07 | 1.94 / 13.6 | 20.2 |
| impaired, the same | two refused | 137 / 420 | 445 |

In the second row, the 35 jobs whose own workers were struck took 1.10 times their healthy time in the median, and 1.43 at p90. The aim for the median is 1.05.
The healthy run came first on new machines, which may flatter the impaired one. The medium p99 is an upload of 126,000 samples, which differed by 5 s between two healthy runs.

3. **Plans changed with the number of live workers**, because the price of CPU followed it. With up to six of 110 away, 11 of the 124 jobs got another plan, and each change
   left the caches with the wrong rows. Plans are now priced for the whole pool while 85% of it is live. Four still change, since they need every worker.
4. **The spares' checks were the second half of a cold job.** In 144,230 x 1,241, nine in ten products had ended after 1.46 s and the last check after 2.71. Each spare checked tiles of
   every block, so it fetched twice what a grid worker did. Each spare now prefers one block of the larger cohort. [An earlier trial](../experiments/halves/README.md) had made that a fixed
   rule, and saw no gain on square tables, where it saves only a quarter. Most of this traffic is thin, where it saves half. We had measured the wrong shape.
5. **The grid idled meanwhile.** A member with nothing left to multiply now also checks tiles that have waited for four times a check's length. It takes those of its neighbour with the same block
   of the larger cohort. We did not make neighbours the usual checkers, since in a warm job that would put the checks on the grid's critical path.
6. **Slowed workers were given jobs long after they became slow**: one that was six times slower, after 14 s. An idle worker measured how late it woke from a sleep of 0.1 s, and a process that runs for
   20 ms at a time wakes almost on time. It now counts the share of its wakings that were late at all. This has only been tested in a model, since the impaired run that followed was spoilt.
7. **A large table's manifest took 1.4 s**, because the process that writes it was started only when it was asked for. It now starts with the job, and the gap is 0.12 s.

Changes 4 and 5 were measured together. The same 80 jobs took 0.91 of their earlier time in the median, from 0.73 at p10 to 1.10 at p90. The job in point 4 took 1.84 s.

**The large job of the second row** was a second short of its end when a more urgent job took the pool for 5 s. In the healthy run it had just finished. We considered lowering a job's rank as it nears its end, and did
not build it: that moves the threshold, and does not remove it.

### The run that was spoilt

During the healthy run, a store node briefly did not answer a status request. That started a comparison of all copies. Under load it found differences that were probably only writes and deletions under way, and mended
one volume a minute for 13 minutes. Nothing was compacted meanwhile, so deleted tables kept their room. In the next run, jobs waited for room for up to seven minutes, and two uploads were refused.

A node must now be missing for 10 s before the leader compares the copies. One that restarts still compares them itself. **A real outage still stops compaction until the comparison ends.**

## Small uploads beside a busy store

`benchmarks.busy_store` uploads 2,000 samples every few seconds, while tables of 40,000² are computed, archived and deleted without a pause. It ran on 24 workers and 12 store nodes for
about 100 s in each setting, which gave 21 to 26 uploads. **Each row is one run**, so these are leads and not results, and nothing was changed for them.

| seconds | an upload: median | p90 | worst | a table until archived, median |
| --- | --- | --- | --- | --- |
| as it is | 1.47 | 3.13 | 4.14 | 11.2 |
| SeaweedFS's `-compactionMBps=100` | 1.07 | 1.81 | 2.11 | 11.1 |
| two archive streams for each store node, not five | 1.21 | 1.68 | 1.77 | 10.8 |
| the archive is waited for and so does not yield; nothing is deleted | 1.42 | 1.75 | 2.29 | 10.8 |
| the same, with deletions | 1.40 | 2.24 | 2.91 | 10.5 |

The last two rows were a mistake in the benchmark's first form. They were no worse than the first row, so either yielding gains little or the runs are too noisy to tell.
Compaction seems to lengthen the tail in both pairs. Limiting it would also slow a full store's recovery, which was not measured. Fewer streams cost nothing here, but 24 workers may not fill the store as 110 do.

## What is left

- **Small uploads set the small p99.** While a large table is archived they took up to 3.4 s, and otherwise about 0.6. An upload makes three requests in turn for each chunk, and waits for the slowest of some thirty chunks.
  Single writes took up to 1.6 s. The archive yields only after the batches under way have ended.
- The full comparison of healthy, impaired and healthy, the uncoded baseline on this traffic, the burst, and everything on 600 and 1,000 workers.
