# The number, and a million people, on many machines

## The first run's questions, written before the machines were borrowed

On one machine a paused worker's core goes to the others, blocks are fetched from a shared cache, and the service competes with the work. So it cannot say:

1. What do 5% of impaired workers cost each class, until read, with [the new last wave](parity-in-idle-time.md), with the old one, and uncoded?
2. Where do the slowest jobs lose their time?
3. At a quarter of the headline's people, how do uploading, fetching and computing divide the wait?

A quarter of the target pool answers all three.

## The first run

19 machines of eight one-core workers, Ceph on seven two-core nodes, one coordinator, three gateways, one eight-core client, no TLS. The machines were virtual and shared (EPYC, no AMX), a round trip took 2 ms,
and their tunnels used their own cores. `benchmarks.traffic` played the mix at half the samples. Every answer was right. Each figure is the median and the worst, in seconds until read.

**80 jobs in 26 s,** which we had meant for ordinary traffic. It is five times the load that the target asks of as many cores.

| | small, stored (42 jobs) | medium, after upload (12) | large, after upload (7) |
| --- | --- | --- | --- |
| the old last wave, healthy | 0.71, 1.31 | 1.64, 3.09 | 6.8, 18.0 |
| impaired | 0.71, 2.06 | 1.96, 4.72 | 6.9, 19.2 |
| the new one, healthy | 0.89, 2.22 | 2.32, 4.00 | 4.6, 15.1 |
| impaired | 1.04, 2.74 | 2.42, 4.07 | 6.0, 15.5 |
| uncoded, healthy | 0.98, 2.25 | 1.92, 3.48 | 6.7, 19.1 |
| impaired | 1.11, 1.98 | 1.72, 3.47 | 7.0, 17.7 |

The new last wave was no better for small jobs; the old one ran later, on warmer caches. **The coordinator's loop hid everything else:** accepting took 0.2 to 1 s, and reports were handled in turns a tenth of a second apart.
Planning took 27 to 300 ms of it for each job.

**30 jobs in 36 s,** after planning was made cheap, and with silence noticed in 0.15 s. Accepting then took 0.05 s.

| | small, stored (15) | medium (6) | large (5) |
| --- | --- | --- | --- |
| healthy | 0.37, 0.87 | 0.90, 1.23 | 1.95, 8.6 |
| impaired | 0.40, 0.97 | 0.95, 1.59 | 2.06, 9.1 |
| uncoded, impaired; its first pass, and so with colder caches | 0.68, 1.35 | 1.22, 2.27 | 2.74, 13.3 |

- A job of eight groups sat on six machines, and so fetched through six links.
- A 12 MB upload beside a large table's archiving took 4 to 8 s.

**250,000 x 175,000, to related pairs on disk: 153 s.** The upload took 76 s at 146 MB/s, and computing 74 s cold and 59 s warm. The products were 40 s of the pool. All 12,435 planted pairs above the threshold were found, and no false one.
While it fetched, a machine spent about 19 CPU-seconds on each gigabyte.

**PCA of 200,000 x 60,000** took 62 s in 663 steps.

## The second run's questions

The number has never been taken on the target pool. With 600 workers in racks, two coordinators with their deputies, and 28 store nodes: what are the p99s, healthy, impaired, uncoded, with a rack frozen and with a slow store node?
How long does the whole PC-Relate pipeline take? And with 400 more workers, how long does the headline take, and which stage is longest?

## The second run: 600 workers, at ef07e3a

75 machines in racks of eight, two coordinators, four more gateways, 28 store nodes and two clients. Each phase played the same 70 jobs at full size in 55 s, which is twice the load that the target asks.
A first phase warmed the caches, and is left out. Seconds after the upload, until read: median and worst.

| | small, stored (37) | medium (11) | large (8) | lookups (7) | worst upload of under 120 MB |
| --- | --- | --- | --- | --- | --- |
| healthy | 0.69, 2.08 | 2.03, 3.79 | 5.6, 11.4 | 1.75, 2.49 | 20 |
| 5% impaired | 0.62, 2.06 | 1.74, 2.09 | 7.2, **one never ended** | 2.02, 3.56 | 7 |
| healthy again | 0.48, 1.55 | 1.57, 4.22 | 5.3, 10.4 | 1.59, 2.39 | 14 |
| uncoded, healthy; its first pass | 0.71, 2.83 | 2.23, 4.37 | 7.2, 11.8 | 2.26, 3.83 | 13 |
| uncoded, impaired | 0.57, 2.54 | 1.42, 2.49 | 6.2, 13.1 | 1.49, 1.98 | 70 |
| a rack frozen for 35 s | 0.65, 2.55 | 1.61, 2.51 | 5.7, 13.4 | 1.54, 2.52 | 101 |
| one store node at 30 operations a second | 0.59, 4.45 | 1.71, 3.09 | 6.0, 13.7 | 1.61, 2.86 | 54 |

559 of 560 jobs ended, all with right answers. The other is [N580](bugs/N580-a-batch-that-nobody-takes.md).

- **Stragglers are lost in the rest of the tail,** with the code and without. Small jobs are slowest beside a large one that is fetching: its chunks fill the machines' links.
- **Uploads are the tail, and they grew worse as the run went on.** They queued in Ceph behind the archive. About eight store nodes also lost a tenth to a quarter of their CPU to their hosts.
- **Two transfers for each worker instead of six** took small jobs beside a cold large one from about 0.45 s to 0.3, and that one from 11.4 s to 13.2. That was one run each, with a restart between, so six stays.
- **The PC-Relate pipeline on 200,000 x 60,000** took 41 s to upload, and then 45 s cold and 35 s warm. It found 9,993 of 10,000 planted pairs and no stranger.
- **The headline was not tried.** By then the store took 60 to 190 MB/s.

## The third run's questions

With a fresh store and 1,000 workers: how long does the headline take with 5% impaired, and lookups in that million? What do a tenfold burst and the loss of 30% of the pool cost, and how soon do small jobs run after a power cut (R1)?
Then on 600, at the target's own load: do [the archive's new limits](small-jobs-on-a-large-pool.md) take the uploads out of the tail?

## The third run: 1,000 workers, at 3e475ce

**The headline took 412 s; the aim is 300.** All 49,766 planted pairs above the threshold were found, none was false, and 58,192 pairs were recounted. 5% of the workers were impaired throughout the computing.

| stage | seconds | its floor |
| --- | --- | --- |
| upload and completion, from one client | 197, at 227 MB/s | the store took 122 MB/s in objects of 1 MiB, and 241 in 4 MiB. Half its nodes lost a tenth to two fifths of their CPU to their hosts |
| computing | 212 | the products' 102,000 CPU-seconds are 102 s of the pool, and the checks' 15 |
| accepting, reading and writing | 3 | |

The first 30 s of computing made almost nothing, while each machine fetched about 14 GB. After that the products got 56 to 63% of the cores. The rest went to checks, to reading chunks from disk again, and to the network.
Fetching while the upload still runs would save those 30 s. Six of 125 machines' disks filled with cached chunks, and the job went on.

**Lookups in that million,** still impaired, the second time: 1,000 people took 5.4 s, of which the upload was 1.8 and computing 3.2. One person took 3.4 s, of which 1.7 and 1.3. The aims are 3 s and 1 s.

**200 researchers,** with the same 70 jobs in 55 s. The burst added 172 jobs within 15 s, far more than tenfold, and its driver fell 23 s behind.

| seconds after the upload: median, worst | small, stored (37) | medium (11) | large (8) | worst upload of under 120 MB |
| --- | --- | --- | --- | --- |
| healthy | 0.42, 1.26 | 1.21, 2.09 | 3.8, 7.1 | 2.4 |
| with the burst | 1.08, 2.57 | 3.08, 4.29 | 4.9, 10.7 | 3.9 |

**Pacing the archive took small uploads from 3 to 20 s down to 0.8 to 2.4.** These were other machines, so it is no race.

**200,000² above a threshold** took 6.7 to 8.6 s until read once warm, on 768 workers. Its products are 3.2 s of those.

**After all 1,000 workers were killed and started again without their caches,** half were back in 27 s and all in 36. The next 127 small jobs took 0.35 s at most. They began only after that, so R1 is not settled.
**The loss of 30% was mistimed twice,** and no run is known to have met it in mid-job. With those machines frozen beforehand, the cold 200,000² took 21 s.

## The number: 600 of those workers, at bc7283c

Each phase played the same 70 jobs in 110 s, after one that warmed the caches. All 350 answers were right. With so few jobs, a p99 is the worst one. Seconds after the upload, until read: median and worst.

| | small, stored (37) | medium (11) | large (8) | lookups (7) | small, upload included (44) |
| --- | --- | --- | --- | --- | --- |
| healthy | 0.36, 1.75 | 0.96, 1.74 | 4.5, 6.7 | 1.09, 2.15 | 0.42, 5.0 |
| 5% impaired | 0.45, 1.27 | 1.03, 1.75 | 4.2, 8.0 | 0.91, 2.31 | 0.52, 6.6 |
| healthy again | 0.45, 2.31 | 1.25, 2.34 | 4.0, 6.5 | 1.06, 1.71 | 0.49, 6.0 |
| impaired over the healthy mean | 0.62 | 0.86 | **1.21** | **1.20** | **1.20** |
| uncoded, healthy; its first pass | 0.46, 3.40 | 1.29, 2.97 | 5.6, 8.1 | 1.08, 2.60 | 0.58, 4.7 |
| uncoded, impaired | 0.37, 1.62 | 1.00, 2.02 | 4.7, 6.7 | 1.04, 1.51 | 0.42, 3.7 |

- **Missed:** 1.10 for large jobs, lookups and small uploads; 0.6 s for small stored jobs; and an upload's allowance, which about half of the small ones passed. The two healthy phases differ by as much as a third.
- **The code is no better than not coding.**
- The slowest small jobs have one cohort of 87,810 samples, or run beside a large job. Next we would let their fetches pass a large job's on the link, and give cold jobs fewer groups.
- **The PC-Relate pipeline** took 12 s to upload, and then 31 s cold and 23.8 warm. Impaired it took 26.2 and 28.3 s, or 1.10 and 1.19 times as long, though the first began 5 s before the faults. Uncoded and impaired, it took 29.4.
- **200,000² above a threshold,** impaired: 18.3 s cold, and then 10.3, 8.6 and 8.6. That is 2.2 times its products' 4.0 s of the pool.

## The fourth run's questions

None of these fits one machine. On 250 workers: where do the slowest small jobs and uploads wait, and how long does the largest job take?
On 1,000: how much of that efficiency is kept, and what does losing 30% in mid-job cost? Do all pairs of 2,000,000 end? What do the headline and an append take, now that a region is walked in Z order?
Do small jobs stall after a power cut (R1), or a repair beside paused workers (R7)?

## The fourth run: 248 workers, and then 1,000

Every answer was right. [R1](bugs/R1-small-jobs-were-slow-after-a-power-cut-of-330-workers.md) and [R7](bugs/R7-three-stalls-that-were-seen-rarely.md) did not recur.

| 200,000² above a threshold, seconds | until done | until read |
| --- | --- | --- |
| 248 workers, cold and then warm | 28.1; 16.1, 17.3 | |
| 1,000 workers, cold and then warm | 14.4; 8.1, 7.7, 7.0 | 14.9; 8.6, 8.3, 7.9 |
| 30% of the machines killed after 2.5 s | 10.3 | 20.3 |

- **The largest job keeps 54% of its efficiency; the aim is 85%.** Nine tenths of its checks were done after 5.5 s, and the last after 7.6. Its owner was not the limit. Even on 248 workers the products got 63% of a machine:
  every tile goes whole to its checker, and the machines' tunnels and the operating system took a quarter.
- **Losing 30% costs 1.36 times until done, but 2.45 until read; the aim is 1.6.** Five racks went at once, and with them both copies of some tiles. A reader waits 3 s for those holders.
  By the code, one worker then looked for all the lost tiles in the store, a few at a time. That is now spread over the pool.
- **All pairs of 2,000,000 x 20,000 took 218 s** after an upload of 49 s, in 477,753 tiles, with 331 MB in the client. All 98,418 planted pairs above the threshold were found. The job met [N650](bugs/N650-a-full-network-costs-a-job-its-workers.md).
- **Uploads** ran at 157 to 351 MB/s. The store's raw rate was 165 to 171 in objects of 1 MiB, and 281 in 4 MiB.
- **The slowest small jobs** were not held up by the coordinator this time: accepting took 0.03 to 0.18 s. Products of 0.06 s of CPU took 0.2 to 0.3 s on a few machines, mostly beside a large job.

**Walking a region.** A worker of the headline's job holds 10 to 17 of its 36 blocks. Blocks that it reads again for each tile, counted with a model of its cache:

| it holds | 6 | 10 | 17 |
| --- | --- | --- | --- |
| a square that grows by one band | 1.07 | 1.01 | 0.65 |
| Z order, as in this run | 0.66 | 0.39 | 0.28 |
| a square that grows by four bands | 0.39 | 0.38 | 0.31 |

Z order made a simulated coded job of 64 stripes 1.14 times as long as an uncoded one, beyond the test's 1.10. The thick square leaves small regions as they were, and stays.

## The fifth run's questions

The number has been taken only with 70 jobs a phase. What is it with 200, on traffic of a new seed, and with a slow store node and a lost rack together?
Then on 1,000 workers: the headline, an append and lookups in that million, and whether the fourth run's three fixes hold.

## The fifth run: the number, with 200 jobs in each phase

600 workers played the same 200 jobs in 300 s, five times. Their seed had not been used before. All 1,000 answers were right. Each figure is the median and the p99 in seconds, which below 100 jobs is the worst.

| after the upload, until read | small (106) | medium (33) | large (27) | lookups (34) | small, stored (90) | small, upload included |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 0.43, 1.65 | 1.02, 2.82 | 4.0, 16.1 | 1.04, 3.96 | 0.41, 2.34 | 0.46, 8.4 |
| 5% impaired | 0.47, 1.70 | 1.20, 3.03 | 4.3, 15.6 | 1.17, 3.82 | 0.43, 2.04 | 0.48, 10.9 |
| healthy again | 0.42, 1.62 | 1.08, 3.26 | 3.5, 14.9 | 1.03, 3.19 | 0.40, 2.39 | 0.45, 5.7 |
| impaired over the healthy mean | 1.04 | 1.00 | 1.01 | 1.07 | 0.86 | **1.56** |
| uncoded, impaired; its first pass, with colder caches | 0.56, 1.90 | 1.29, 4.53 | 5.2, 20.5 | 1.45, 3.41 | 0.53, 2.18 | 0.61, 12.8 |
| a store node at 30 operations a second, and a rack frozen for the second half | 0.52, 2.09 | 1.47, 4.65 | 5.1, 17.7 | 1.23, 2.75 | 0.51, 2.60 | 0.55, 12.6 |
| that over the healthy mean | **1.28** | **1.53** | **1.14** | 0.77 | 1.10 | **1.79** |

- **After the upload, 5% of impaired workers cost under 1.10 in every class.** Those tails are the jobs that meet a crowd, and the same jobs each time. Job by job, impairment costs 1.06 in the median and up to 2.1.
- **With uploads included it is missed** for small jobs, and for medium ones (1.12). Uploads of under 100 MB took 0.5 to 10 s.
- **Small stored jobs miss 0.6 s, and we now know why.** The slowest ran beside several large jobs. A round trip then took 10 to 30 ms instead of 2. In one such job, a worker's first product mostly took 0.35 to 0.6 s and its second under 0.1, so it was fetching.
  A worker puts an urgent job's fetches first, but its seven neighbours on the link do not. Fewer transfers for each machine, and a rank that they share, would help. That is not built.
- Uncoded looks worse here, but its caches were colder, so this shows no gain from the code.
- The phase that warmed the caches had three times this load, and may have run into the first one.

## The fifth run: a million people on 1,000 workers

**The headline took 382 s; the aim is 300.** The upload took 188 s at 237 MB/s, and the rest 194 s, where the aim is 150. Impairment began 30 s into the upload. All 49,790 planted pairs above the threshold were found, and none was false.

- Computing fell from 212 s to 192, and the checks' CPU from 15,000 s to 8,500. Walking regions four bands at a time is the likely cause, but these were other machines.
- The store bounds the upload. Another client's write of one chunk took 0.6 s meanwhile. Just after its start, its raw rate was 90 to 103 MB/s; that of an earlier store on these machines was 165 in objects of 1 MiB.
- **A first try was given up at 55 MB/s,** on the store that had served the traffic and had just had its slow node. It was busy with many small writes, perhaps deletions. We emptied it.
  The nodes then rightly refused to start on empty disks, and we lost four minutes before reading their message.

| lookups in that million, until written; impairment ended at about this time | first time | second time | before | aim |
| --- | --- | --- | --- | --- |
| 1,000 people | 8.2 | 4.0 | 5.4 | 3 |
| one person | 2.3 | 1.8 | 3.4 | 1 |

The append was [not done in time](bugs/R11-a-slow-append-to-a-million.md). No budget was left to repeat all pairs of 2,000,000 or the loss of 30%, so their fixes have not run on many machines.
