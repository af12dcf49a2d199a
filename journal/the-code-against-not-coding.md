# The grid code against 3f03ce4 and against not coding

There were two series on 127 virtual machines. The machines of the second were about 1.5 times slower for both versions, so compare only within a series.
[The first](#the-first-series) describes the pool, and has what was not repeated: several stragglers, a paused store node, and losing everything at done.

## The second series

Rare variants. Seconds from submission: median and worst, with the number of runs. The versions took turns: new, old, new, old, new, old, new.
Every run (`benchmarks/results/reference-pool` at 9484253) is in the files named `final`. Bold misses its aim.
The machines' memory was touched once beforehand, and each version's first small job after a start was not counted.

| | 3f03ce4, done | now, done | gain; the aim is 2 | archived | downloaded: old, new | a block at done |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000², with its uploads | 3.26, 3.88 (3) | 1.67, 2.04 (5) | **1.95** | 1.88, 2.40 | | 0.12, 0.20 |
| 2,000² warm | 0.51, 0.69 (6) | 0.26, 0.30 (10) | 2.0 | 0.51, 0.68 | 0.79, 0.65 | 0.17, 0.32 |
| 15,000² cold | 4.42, 5.11 (3) | 3.86, 4.08 (3) | **1.15** | 4.17, 4.43 | | 0.09, 0.13 |
| 15,000² warm | 2.90, 3.36 (3) | 1.17, 1.24 (5) | 2.5 | 2.14, 3.21 | 5.3, 5.0 | 0.33, 0.41 |
| 60,000² cold | 19.4, 19.7 (3) | 14.1, 16.1 (3) | **1.4** | **25.4, 26.6** | | 0.60, 0.75 |
| 60,000² warm | 15.5, 15.7 (3) | 6.9, 7.1 (4) | 2.2 | **20.8, 26.0** | | 0.92, **1.44** |
| 200,000² A·Aᵀ cold | 78.7, 84.1 (3) | 45.2, 49.8 (3) | **1.7** | **143** (1) | | **3.05, 10.6** |
| 2,000 x 200,000 warm | 4.47 (1) | 1.48, 1.77 (5) | **3.0**; the aim is 4 | 3.11, 3.73 | | 0.69, 0.92 |
| common, 2,000² with uploads | 2.99 (1) | 1.90 (1) | 1.6 | 2.08 | | |
| common, 2,000² warm | 0.48, 0.55 (2) | 0.25, 0.26 (2) | 1.9 | 0.56, 0.62 | | |
| common, 15,000² cold | 4.35 (1) | 3.91 (1) | 1.1 | 4.35 | | |
| common, 15,000² warm | 2.54, 2.62 (2) | 1.76, 2.22 (2) | 1.4 | 2.27, 2.40 | | |

Two more lookups of 3f03ce4 took 6.2 s, which would make the gain 4.2. It had moved them to other workers, so we do not count them as warm. One of our two warm
runs of 15,000² on common variants was moved too. For 60,000² and 200,000², **all of the gain comes from deferring the archive**, as it does for a warm small job.
One cold run each of 15,000², 60,000² and 200,000², and a warm one of the first two, had eight archive streams for each store node instead of five.

No entry that was compared was wrong. The last warm table of a small or medium pair was usually downloaded and compared in full. Of every other table with new hashes, random blocks were compared:
4 to 12 blocks of 33 million entries, or 100 blocks of 500 x 500 for two of each version's three largest. That is a sample; only the service's own check covered every tile of those.

**The former default**, with the new kernels and scheduler, was named as `basis=lagrange,p=1,q=84,workers=96`. For 15,000² it took 10.9 s cold and 5.5 s warm, once each
(printed, but not in the files). A named code is one group, so this is wider than the six groups of 1 x 14 that 3f03ce4 chose, and most of its tiles were repeated. It is no fair test of that design.

### With a straggler

Twenty trials of each, half paused and half slowed tenfold. Each job is now archived before the next begins. Median and worst seconds:

| | grid code | uncoded | last wave run twice |
| --- | --- | --- | --- |
| 2,000², healthy (10 runs) | 0.221, 0.392 | 0.230, 0.262 | 0.214, 0.263 |
| struck | 0.248, 0.350 | 0.240, 0.367 | 0.217, 0.272 |
| only the paused | 0.259 | 0.286 | 0.214 |
| 15,000², healthy (5 runs) | 0.937, 1.289 | 0.812, 1.009 | 1.046, 1.227 |
| struck | 1.037, 1.369 | 1.275, 1.562 | 1.055, 1.285 |
| only the paused | 0.982 | 1.371 | 1.030 |
| CPU seconds, healthy | 23.2 | 20.2 | 24.1 |

- A straggler costs the code 1.12 and 1.11 times in the median, where the aim is 1.15. At worst it is **1.58** and 1.46, where the aim is 1.5. The slowest healthy small job was slower than any struck one.
- With a straggler the code takes **1.03** and 0.81 of the uncoded time, where the aim is 0.85. The uncoded medium trials fall into two clusters, so that median is fragile: by the means it is 0.90.
  Healthy, the code takes 0.96 and **1.154** of the uncoded time, where the aim is 1.15. The planner gave uncoded small jobs 24 workers, and the others 48.
- **Running the last wave twice still wins for small jobs**, and ties for medium ones at 4% more CPU. In a small job's slowest trials, the parity ended after the spare's three other checks, which
  share its one core. Decoding and a further check then followed.

### What was changed between the series

We tried changes on a quarter of the pool (27 workers, 3 store nodes), with a quarter of each table. One to three runs each, so only large differences count:

| seconds | upload of two 2,000s | 2,000² cold | 7,500² cold | 30,000² cold | 2,000 x 50,000 warm |
| --- | --- | --- | --- | --- | --- |
| before, on machines that had run nothing | 2.2 | 1.12 | 4.0 | 16.5, 14.4 | 1.96, 1.18 |
| changes 1 to 4 | 1.7, 1.5 | 0.85, 0.85 | 3.4, 3.0 | 13.3 | 1.86, 1.37 |
| the same, with all memory touched beforehand | 2.5 | 0.75 | 3.1 | 12.5 | |
| changes 5 and 6 too | 1.7, 1.3 | 0.80, 0.64 | 3.0 | 14.4 | 1.43, 1.25 |

1. **Chunks travel relative to a typical row.** zstd has one code for all columns, so markers that count the major allele were dear. A chunk of rare variants takes 1.00 MB instead of 1.26.
   Common variants grow by it, so a sample decides. Not looking for short matches made compressing twice as fast, for 1% more bytes or less.
2. **A fetched chunk goes to disk in a pause**, and the cache borrows memory that products do not need. Writing a chunk took 1 to 1.8 ms, and expanding it 1.75.
3. **Confirming does not read the chunk back**, but compares the store's MD5. That took a confirmation from about 0.35 s to 0.25.
4. **The cost model charges the time until parity is ready.** In simulation, on 600 workers of 8 cores, a stalled worker had cost 15,000² 1.76 times, and now costs 1.04. A healthy 5,000² pays 27% for its smaller tiles.
   The model also prices inputs as they travel, and other spares than 2 x 2's first two at the 3.3 that we measured on rare variants.
5. **A spare takes no ordinary work until its parity is done.** The last tiles of lookups and cold jobs had waited behind a parity, and were then repeated. That tail is gone from the lookup's timeline that we read afterwards, but the times hardly moved.
6. **An upload packs eight times as much between two calls of numpy.** Its 16 threads took 0.25 s to pack 2,000 samples, mostly waiting for the GIL, and now take 0.09.
7. **Five archive streams for each store node, not eight.** A warm 60,000² was archived in 20.5 to 20.9 s with five, and 26.0 with eight.
8. **Lost tiles are gathered until their number stops growing**, for 5 s at most, before their job is reopened. The wipe was not repeated on machines.

**A second round on the lookup**, at `43c2ec9`, tried other cuts. Warm medians of five runs were 1.40 s for 16 groups with tiles of 1,024 x 1,280, 1.55 s for 18 groups with 1,024 x 512,
and 1.34 s for 18 groups with 1,024 x 1,024. The workers ended their multiplying after 0.5 to 1.24 s, as their processors differed. We kept the planner's choice.
[Later changes to the spares' checks](traffic-on-the-reference-pool.md) made cold jobs about a tenth faster; the tables above are from before them.

### Why the rest is still missed

- **Cold jobs are short of CPU, and the network takes it.** A bare TCP stream cost its receiver 8.7 ms of CPU for each MB on these machines, and its sender 4.2. In a cold job the workers' cores were full:
  a third went to the tunnel and the host, and a third to the worker's system calls and page faults. A spare took in about 35 MB/s, and no more bytes than it needed. It needs twice a grid worker's blocks, and the tiles too.
  We first blamed fresh memory, which costs 7.5 ms a chunk here, but touching it beforehand gained little. Not built: sending a cohort to its places during the upload, which needs places that do not depend on the other cohort.
- **A warm lookup fetches no inputs**, since the panel's slices stay in memory. Its multiplying alone is 0.5 s on the 64 grid workers, of the 1.1 s allowed, and a group is as slow as its slowest member: in one,
  a product took 0.1 s on one worker and 0.2 on the others. Keeping sketches between jobs could save only part of the spares' 0.17 s of checking, so it was not built.
- **A block waits for the store's busiest node.** While the largest table was archived, the store node that we looked at went between half idle and saturated every few seconds, and the coordinators were 80% idle. Most blocks took under a second.
  But among 100 random blocks, a wait of over 10 s was reported 12 times with eight streams, and once with five. Reading straight from the holders would avoid the store, but researchers may be unable to reach workers.

## The first series

**The setting.** 110 one-core workers, 12 two-core store nodes, two coordinators, a head and a ledger, each on its own virtual machine, without TLS.
Links were capped at 120 MB/s, the client's too. The network is tunnelled, so bytes also cost CPU, and processors differ by up to a factor of two.
The data are *rare* variants, 60,000 markers; common ones were not run here. The commands are `benchmarks.real_sizes` and `benchmarks.stragglers`, and
every run (`benchmarks/results/reference-pool` at 9484253) is kept. The versions took turns on the same machines: new, old, new, old.

No entry that was compared was wrong. Tables that were downloaded were compared in full, and the others by a few blocks and their tiles' hashes. Of the new version's
two tables of 200,000², nothing was compared, because that run ended at a full store (below). Their times come from its output and the job's report.

### What was changed, and why

| warm, seconds | 15,000² coded | uncoded | 60,000² coded | uncoded | 60,000² cold, coded |
| --- | --- | --- | --- | --- | --- |
| first run | 0.81 to 1.11 | 0.52 to 1.18 | 5.7 | 4.5 | 11.4 |
| second: larger tiles, and spares take less | 0.58 to 0.69 | 0.55 to 1.00 | 4.5 | | 10.4 |
| third: an unwell worker displaces no other | 0.59 to 0.68 | 0.62 (median) | 4.4 to 6.7 | | 11.7 |
| tried: [each spare covers half the grid](../experiments/halves/README.md) | 0.64, 0.77 | | 4.2, 5.1 | | 10.5 |

1. **The spares were the tail.** The timelines ended with ordinary products on spares, which had taken as many as the grid's workers although their checks go first.
   Up to 134 tiles of a healthy job were repeated. A spare now takes work by the time that checking leaves it, and is late by the same measure. A tile's fixed cost
   was also larger on these machines than the model's 5 ms, so the model now charges 8.
2. **That weakened the baseline**, which got 64 tiles for 96 workers and took 0.73 s. The model had forgotten that an uncoded worker checks while it multiplies. It has 96 again.
3. **One unwell worker made several cold.** In the slowest straggler trials, the last group to end was not the victim's. With 96 of 110 workers in use, passing over
   one made it take another's place, and so on: up to eight workers moved between two runs. Places are now drawn as if all were well, and only the unwell are replaced.
4. **Cold jobs wait for the spares' fetching**, since a spare needs twice a grid worker's blocks. We expected a quarter fewer bytes for them to help, and it did not show.
   A profile of one worker had no single culprit: expanding, writing to the cache and hashing came to a quarter of the kernel's time.
5. **The archive is held by the store.** Its volumes were 16 MB on these 8 GB disks. With four times that, archiving a warm 60,000² took 12 to 17 s instead of 20 to 22;
   larger tiles came at the same time. 14 streams for each store node instead of 8 changed nothing. The store's nodes were 50 to 90% busy at about 350 MB/s in all.

### Against 3f03ce4

Seconds from submission; median and worst, with the number of runs. The new figures are from the second and third runs together.

| | 3f03ce4, done | now, done | gain; the aim is 2 | archived | with `wait_for_archive` | downloaded: old, new |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000², with its uploads | 2.65, 2.92 (7) | 1.48, 1.69 (5) | **1.8** | 0.1 later | 1.81 (1) | |
| 2,000² warm | 0.30, 0.49 (14) | 0.13, 0.15 (10) | 2.3 | 0.25, 0.31 | 0.31 (2) | 0.40, 0.36 |
| 15,000² cold | 4.04, 4.40 (3) | 2.61, 2.82 (4) | **1.5** | 2.77, 2.92 | 2.87 (1) | |
| 15,000² warm | 2.10, 3.25 (6) | 0.64, 0.69 (10) | 3.3 | 1.38, 1.53 | 1.44 (2) | 4.7, **4.8** |
| 60,000² cold | 16.8, 16.8 (2) | 11.7, 11.7 (3) | **1.4** | 15.7, 16.2 | 19.8 (1) | |
| 60,000² warm | 11.9, 12.7 (3) | 4.5, 6.7 (5) | 2.6 | **13.5, 16.8** | 17.3 (2) | 51.8, 50.6 |
| 200,000² A·Aᵀ cold | 61.8 (1) | 31.2 (1) | **1.98** | **86.6** | | |
| the same, warm | 54.2 (1) | 17.8 (1) | 3.0 | the store was full | | |
| 2,000 x 200,000 warm | 2.70 (1) | 1.15, 1.37 (3) | **2.3**; the aim is 4 | 1.88, 1.92 | | 7.6, 7.4 |

Bold misses its aim. **Much of the gain comes only from deferring the archive:** all of it for 60,000² and 200,000², where the stock store is slower than ours was,
all of it for a warm small job, and about half for a warm medium one. Downloads are held by the client's link in both versions. A random block at the moment of done took
0.1 s for small jobs, up to 0.8 s for medium ones, up to 1.0 s for large ones and **2.05 s** for the largest. 3f03ce4's default, which left A unencoded, is the left column.

### With a straggler

One of the job's own workers was paused (ten trials) or slowed tenfold (ten) at a random moment between submission and the healthy median. Median and worst seconds:

| | grid code | uncoded | last wave run twice |
| --- | --- | --- | --- |
| 2,000², healthy | 0.122, 0.140 alone; 0.158, 0.195 in turn | 0.129, 0.163 | 0.129, 0.153 |
| struck | 0.139, 0.232 | 0.132, 0.260 | 0.125, 0.202 |
| only the paused | 0.141 | 0.167 | 0.135 |
| 15,000², healthy | 0.606, 0.698 | 0.617, 0.652 | 0.637, 0.740 |
| struck | 0.636, 0.884 | 0.705, 1.018 | 0.727, 1.184 |
| only the paused | 0.687 | 0.836 | 0.745 |
| CPU seconds, healthy | 15.5 | 13.1 | 15.7 |

In turn, the coded small job always follows a medium one that is still being archived, which is a flaw of the benchmark. Run alone, in turn with the small baselines only, it took
0.121 s against their 0.112 and 0.117. The small baselines use 24 workers and the code 36; uncoded tiles were no faster on 36.

- A straggler costs the code 1.14 times (small) and 1.05 times (medium) in the median, where the aim is 1.15. At worst it is **1.9** and 1.46, where the aim is 1.5.
- With both spares' worth of one group paused, the medians were 0.128 s (seven trials; an eighth, 0.25 s, did not count) and 0.66 s (eight). The worst was 1.35 s.
- **The code takes 1.05 and 0.90 of the uncoded time with a straggler, and the aim is 0.85.** Against a paused worker alone it is 0.84 and 0.82. A strike at a random moment
  often comes after the victim has done its part, and a slowed worker still runs for 20 ms at a time, which is all that a small tile needs. So the median trial harms nobody.
- **Running the last wave twice wins for small jobs**, at the same CPU. A tile takes 10 ms there, and parity, decoding and checking in turn take longer than a second copy.
  For medium jobs the code wins by 13% at the same CPU.
- A paused store node cost a warm job nothing: 0.122 s against 0.122, and 0.57 against 0.61.

### Losing everything at done

Jobs of 30,000² ran back to back, so that the last had archived 111 and 48 of 576 tiles when done. Within three seconds, the power of all machines was cut, or all workers' disks were
emptied. The last two tables of each run read back exactly, the first of them in 15 and 22 s. A first wipe came too late to lose any tile, and was repeated with a longer backlog.

## Open problems

- **A full store stayed full** in the first series. A table that took 52 GB of its 94 had just been deleted, yet it still refused writes after three minutes, when we ended the run.
  [A later entry](room-to-compact.md) has the cause.
- A reader can wait over 10 s for a tile of the largest table while it is being archived (above).
