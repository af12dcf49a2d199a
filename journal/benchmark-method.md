# How the benchmarks make data, check answers and treat Dask

## The problem

A run of 1,000 jobs at a fifth of the real samples brings 17 GB of packed cohorts (68 GB as bytes) and 240 GB of
tables (`traffic --describe --jobs 1000 --seconds 360 --scale 0.2`). The driver can keep neither, and whatever it spends
on making or checking them shows up in the turnaround.

## Data and the check

The first plan was independent random genotypes from a seed, and Freivalds' test on each table. It was dropped before
it was built: every check would have to make both cohorts again, 12 GB for the largest.

Instead a sample inherits each of three chromosomes from one of 1,024 random founders. Each sample has the right
distribution and the chunks of different cohorts differ, so caches gain nothing. Measured on one core of a busy machine,
at 60,000 markers:

| | |
| --- | --- |
| the founders and their three tables, once a process | 1.3 s |
| making a 16,000 x 60,000 cohort | 0.31 s |
| comparing an entry with its true value | 5.7 ns |

So the check is exact rather than probable, and does not grow with the markers. Summing two founder haplotypes would have
been as cheap, but no sum of two independent values is uniform on 0, 1 and 2, and one benchmark needs that.

The price: such a table has rank 3,072 at most. Nothing in kinmul looks for that; a system that did would need other data.

With frequencies log-uniform from 0.01 to 0.5, the largest squared norm among 2,000 samples was 19,308, so a single 16-bit prime
serves. Uniform values give about 100,000 and need two.

## Dask

Scattered inputs die with a rebooted worker, and a shared store would have made our store part of Dask's time. So each task
makes its own rows from the seed and multiplies them, and nothing moves between workers. That is no handicap. At
8,000 x 8,000 x 60,000 on 16 threads, with other work on the machine:

| | seconds |
| --- | --- |
| `dask.array` on persisted inputs, chunks of 1,000 x 60,000; 2,000 x 60,000; 4,000 x 15,000 | 11.0 to 12.5; 9.7 to 12.8; 9.5 to 10.2 |
| the same with its best chunks, 2,000 x 15,000 | 6.2 and 6.3; then 7.2 to 8.0 in turns with the next row |
| our tasks, one a thread | median 8.0; then medians of 6.8 and 7.8 in those turns |

Dask's remedy for a paused worker is `worker-ttl`. Its scheduler takes the longer of that and ten heartbeats
(`Scheduler.check_worker_ttl`), which no setting shortens: 5 s up to 10 workers, 10 s under 50, 20 s under 200, 40 s at 600.
Quote the pool's size with any comparison of tails. A slowed worker keeps its heartbeat and its running task.

## A mistake

The checkers first ran at niceness 19 and built the founders' tables with all of OpenBLAS's threads. On a busy machine that
second of work took over seven minutes, since those threads wait for each other by spinning. They now use one thread, and
do it before the run begins.
