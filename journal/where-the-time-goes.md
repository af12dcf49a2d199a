# Where the main job's time goes on the target's pool

Three series of runs measured it. The third, of version 0.3.1, comes first here. [The second](#the-questions-of-the-second-series-written-before-the-machines-were-borrowed) and [the first](#the-first-series) are kept as history.

## The third series

[Its questions](the-pool-at-its-limit.md) were written first. It ran at 5a927398, on 96 eight-core nodes in eight racks, with TLS, four ledgers, eight gateways and 24 store nodes. Another user ran small jobs throughout.
Each figure is one run, and every answer was right. The service's roles went to the nodes that had lost least to their hosts in a short probe. **No other version ran these cases on these machines,** so the gains over the second series are not shown by a race.

| | seconds | the limit | the aim | the second series |
| --- | --- | --- | --- | --- |
| related pairs of a million people | 369.7 | 161 | 280 s, or twice the limit: **missed,** at 2.3 times | 434.5, with a limit of 140 |
| a dense table of 60,000 x 60,000 | 50.0 and 37.6 | 32.1 and 31.7 | twice the limit: met, at 1.6 and 1.2 times | 36.3 and 47.7, with limits of 19 and 18 |
| the same, with a rack lost in mid-upload | 71.1 | 41.0 | met, at 1.7 times | 66.9, in mid-job |

**The dense table meets its aim only because this client was slow,** which raises the limit. Its host took 25 to 42% of its cores during the reads, and its link carried 150 to 245 MB/s inwards. Against the 38 s that a good client would allow, two of the three runs miss.

### The million: 369.7 s

The limit is 99 s for 44 GB at the client's 442 MB/s, and 62 s for the products' 47,900 CPU-seconds on 768 cores.

| phase | began | half | 90% | last | the pool's cores until 90% | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| upload | 1.9 | 225.5 | 225.6 | 225.7 | 59% had no task, 15% waited for inputs, host 9%, workers 8%, network 7% | 204 from the client, and 62 into each worker |
| products | 229.5 | 356.6 | 365.0 | 367.1 | **60% worked,** 14% waited for a peer's tile, 6% for inputs, host 7%, network 6%, no task 4% | 68 into each worker |
| checks | 232.8 | 357.2 | 366.2 | 367.1 | within the row above | |
| read | 367.2 | 367.4 | 367.5 | 367.5 | 92% had no task | |

The tail is 2 s. The last worker also ran a gateway, was 76% busy, and had received 1.4 times the median's bytes.

**The job took 138 s, where it had taken 288.** The cores that waited for inputs fell from 30% to 6%. The machines received 1,350 GB during the upload, with the store's own traffic, and 890 GB during the job.

**The upload took 226 s, where it had taken 139, and now stands in the way.** It kept about 17 requests of 6 MB under way, which took 0.40 s in the median and 1.8 s in the slowest 1%. The client used one core, and the store's disks were under half busy on average.
In every 15 s, the host took 2 to 4.5 of the eight cores of some store node, and each write waits for three nodes. We cannot say how much is due to that, and how much to the workers' fetching, which cost the upload 20 to 50% on twelve machines.
A wider window gained nothing with eight store nodes. With 24 it is untried, and is the next thing to try. With the second series' upload, the whole would have taken about 283 s.

Small jobs took 0.76 s in the median, and 3.0 s in the slowest 1%. **One took 57 s,** probably because the store's room counts an open upload twice ([N3183](bugs/N3183-a-large-upload-holds-up-all-jobs.md)).

### The dense table: 37.6 s

The limit is 3.9 s for the upload and 27.9 s for the client's disk. Its link needs 21.3 s.

| phase | began | half | 90% | last | the pool's cores until 90% | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| upload | 1.4 | 8.2 | 8.4 | 8.4 | 49% had no task, 22% waited for inputs, host 13% | 266 from the client |
| products | 9.7 | 14.8 | 15.5 | 15.8 | 21% worked, 20% waited for inputs, 19% for a peer's tile, host 17%, no task 12% | 41 into each worker |
| checks | 10.3 | 14.9 | 15.6 | 15.8 | within the row above | |
| read | 11.2 | 37.3 | 37.4 | 37.4 | 78% had no task | 199 into the client, whose link carried 245 |

The job took 6.2 to 6.4 s in all three runs, where it had taken 10 to 11. The last worker had a kernel 18% slower than the median, and was a quarter busy. A bundle took 0.15 s, and 0.55 in the slowest 1%.
After the job, the read ran at about the rate of the client's link in this run, and at two thirds of it in the run of 50.0 s, whose host took more.

The lost rack held the first ledger, a gateway and one store node, and was cut off 10 s into the upload. That cost the upload about 12 s, and the slowest small job took 7.8 s. The read's 42 s go with a link of 150 MB/s.
We gave that rack only one store node, since Ceph's copies ignore racks.

### 600 workers, with both versions in turn

The same 75 machines had eight one-core workers each, in five racks, with Ceph on twelve others and no TLS. Each version started afresh, and played the first 60 jobs of the usual traffic twice: cold at 1.5 times their rate, and then at their rate. 0.3.1 ran first.

**Nobody was impaired, by a mistake in our script,** which gave `benchmarks.impair` its own process to strike. We saw that only after the first version had run. So the guard, which asks for 5% impaired, is still not measured in turn.

| seconds after the upload: median, worst | small (29) | medium (13) | large (10) | lookups (8) | core-seconds taken by the workers' hosts |
| --- | --- | --- | --- | --- | --- |
| 0.3.1, cold | 2.7, 5.2 | 6.4, 31.4 | 40, 89 | 7.6, 13.4 | 5,200 in 97 s |
| 0.2.0, cold | 8.2, 11.5 | 16.7, 25.8 | 54, 171 | 17.7, 40.1 | 7,000 in 180 s |
| **0.3.1, warm** | 1.04, 2.1 | 2.1, 5.8 | 8.9, 34 | 2.9, 3.6 | 2,800 in 86 s |
| **0.2.0, warm** | 1.62, 3.5 | 3.6, 7.3 | 8.8, 56 | 3.5, 5.5 | 3,700 in 89 s |

Warm jobs took 0.67 of 0.2.0's time in the median, job by job. All 240 answers were right. 0.2.0's small jobs had taken 0.47 s on other machines, so most of the loss that the second series saw there was probably the machines'.
One run each is weak evidence, and the hosts took more from 0.2.0. The caches did not hold everything: the machines received 270 to 290 GB in a warm pass, tiles included.

The three dense tables cost about 60 core-hours, the million 90, starting the pool 40, and the 600 workers 150.

## The questions of the second series, written before the machines were borrowed

The first series, below, found that workers mostly wait for their inputs, and that a read uses under half of the client's link. One machine has neither links between workers nor a link to its client, so it cannot show whether a remedy works.

On eight racks of three nodes, with each candidate and its parent in turn on the same machines:

1. Do the changes to fetching cut the bytes that workers receive, and does the job end sooner for that?
2. Do the changes to reading and uploading bring the dense table nearer to what the client's link needs?
3. Why did 42 of the million's checks fail without a verdict, and what were the 600 SSL errors in those logs?
4. What does the loss of a rack cost a job of related pairs?

On eight racks of twelve, once, with the version that is released:

5. How long do the dense table and the million take, and where does the time go? What does a lost rack cost the dense table?
6. What do small stored jobs take beside them, until their whole table is on disk? What does a lookup of 94 new people in the million take?
7. On 600 one-core workers, is the p99 with 5% impaired worse than that of 0.2.0?

One question was added during that run, whose waits on 600 workers were far longer than those of 0.2.0:

8. Is the version the cause, or the machines? Twelve machines of eight one-core workers can answer that, with both versions in turn and the same traffic at 0.4 of its samples.

## The answers in short

These are of version 0.3.0 (22dabd5c), on 96 eight-core nodes. Each figure is one run, from the first byte until the whole answer was on the client's disk. Core-hours are the pool's 768 cores times the wait.

| | seconds | the limit | core-hours | the first series | the aim |
| --- | --- | --- | --- | --- | --- |
| a dense table of 60,000 x 60,000, from two beds to a file | 36.3 and 47.7 | 19.1 and 18.2 | 7.7 and 10.2 | 41.5 and 50.4 | 1.3 times the limit: **missed,** at 1.9 and 2.6 |
| the same, with a rack lost in mid-job | 66.9 | 19.4 | 14.3 | 39.9 | 1.3 times the healthy wait: **missed,** at 1.6 times the mean of the two |
| related pairs of a million people at 175,000 markers, 1% missing | 434.5 | 140 | 93 | 521 | 200 s: **missed** |
| related pairs of 100,000 with a rack lost, on 24 nodes and at an earlier commit | 46.8 for the job, against 42.4 | | 4.3 | | 1.3 times: met in this one run, at a tenth of the people |
| small stored jobs beside the two healthy dense tables (68 jobs) | medians 0.67 and 0.55; worst 1.63 | | | worst 1.28, for one block | a p99 of 0.6 s: **missed** |
| small stored jobs beside the million (230 jobs) | median 0.95; p99 2.1 | | | | **missed** |
| 94 new people against the million, warm and one lookup at a time (6 lookups) | median 3.1; worst 5.2 | | | | a p99 of 3 s: **missed** |
| the same, while the workers had yet to fetch their parts | 33.0 | | | | |
| 1.5 million people, with 1% to 5% missing by batch | **not measured** | | | | 8 minutes |

**[The guard on 600 workers](#the-guard-600-workers-with-5-impaired) is missed too: its p99 is two to three times that of 0.2.0.** In the runs above, every dense table was tested in full by Freivalds' test, and every file of pairs was recounted. None was wrong.

**The machines still mostly wait, and there is still hardly a tail.** In the million's job, two fifths of all core time was idle while tasks waited for rows or tiles. The two series ran on different machines, so the gains over the first are not shown by a race.

## What the test network limits

[The first series' list](#the-pool-and-what-it-limits) still holds. Above all, a rack of twelve nodes does not share a cache as one large machine does, and the links are tunnels that use the nodes' own cores. This series adds three things.

- **The hosts are shared, and unevenly.** They took 11 to 20% of the pool's cores during the jobs, and up to five of the eight cores of single nodes. A write to the store waits for three nodes, so one such node slows all uploads.
  We therefore gave the service's roles to those nodes of each rack that had lost least while they unpacked the programs, and took the best of three clients. The first series did not, so this flatters the comparison.
- **The client's disk has two speeds.** It takes some gigabytes at 2 GB/s, and then about 250 MB/s. The first series timed it for two seconds, so its limits for the dense table are too low. The probe now writes as many bytes as the answer has.
  It ran once, at the start, and got 1,060 MB/s. The second dense table met the slow speed all the same, so its true limit was above 18.2 s.
- **The client's link** carried 440 to 600 MB/s out and 320 to 410 in. The million's limit is higher than in the first series mainly for that reason.

As before, the dense tables had eight store nodes and the million had 24, of which no rack can be lost. TLS was on. Another machine ran the small jobs, of 2,000 x 2,000, one after the other.

## The table at full size

Times are seconds from the first byte. The machines of the upload and the read are the eight gateways, and those of the products and checks are the 96 workers.

### The million: 434.5 s

The limit is 77 s for 44 GB at the client's 566 MB/s, and 62 s for the products' 47,800 CPU-seconds on 768 cores. The run took 3.1 times that.

| phase | began | half | 90% | last | the pool's cores until 90% | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| upload | 4.2 | 138.5 | 138.5 | 138.6 | 82% had no task. Host 7%, network 4%, workers 2%, store 2% | 336 from the client |
| products | 143.6 | 413 | 421 | 431 | 36% worked, **30% waited for inputs,** 11% waited for a peer's tile, host 11%, network 8%, no task 2% | 79 into each worker, and 50 to its disk, which was 3% busy |
| checks | 151.8 | 416 | 424 | 431 | within the row above | |
| read | 431.3 | 431.8 | 431.8 | 431.9 | 89% had no task | 6 |

Writing the file took the last 2.6 s. An upload's request took 0.31 s, and its slowest 1% over 1.1. The tail is 10 s. The last worker had a kernel 11% slower than the median and also ran a ledger, but was only half busy.

**The job's time is still its bytes.** It took 288 s against 374, and the workers received 2,100 GB against 2,490: 22 GB in the median, and 30 at most, against 49.
[The model of squads](squads-that-share-their-rows.md) had forecast 2,010 GB with the tiles. The products' CPU rose from 37,000 s to 47,800. We do not know whether the machines or the code are the cause. The planner forecast 110 s for the job.

Small jobs took 0.60 s in the median during the upload, and 1.25 s during the job.

**Lookups.** The first lookup of 94 people took 33.0 s, of which the job took 30.8, because a lookup divides the panel in another way than the job of all pairs. A second client joined before it had ended.
The seven further lookups of those two clients overlapped, and took 4.6 to 8.7 s. One client alone then took 3.2, 2.8, 3.0, 2.7, 4.6 and 5.2 s. Of those, the job was 1.0 to 1.4 s, and **the upload of 4 MB with its labels was 1.4 to 3.5 s.**
Small jobs ran beside them. Fourteen lookups give no p99, so the table has the worst.

### The dense table: 36.3 s

The limit is 4.1 s for the upload, and 15.0 s for 5.2 GB at the client's 349 MB/s. The disk needs 13.6 s, and the kernel 0.5.

| phase | began | half | 90% | last | the pool's cores until 90% | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| upload | 1.5 | 6.5 | 6.5 | 6.5 | 83% had no task | 366 from the client |
| products | 7.4 | 16.2 | 18.2 | 18.6 | **33% waited for inputs,** 16% worked, host 16%, no task 13%, a peer's tile 12%, network 7%, the disk 2% | 49 into each worker |
| checks | 8.4 | 16.1 | 18.2 | 18.6 | within the row above | |
| read | 10.8 | 36.0 | 36.0 | 36.0 | 70% had no task. The client used 2.6 of its eight cores, one of them for its tunnel | 209 into the client |

An upload's request took 0.50 s, and its slowest 1% over 1.0. A bundle took 0.18 s, and 0.44. The last worker had used 1.7 times the median's CPU, and was 35% busy.
The read now begins 8 s before the job's end, where it began 3 s before. But it gets under 80 MB/s until then, since few tiles are finished.

The run of 47.7 s had the same upload and job. Its client's disk became 100% busy after 32 s, and the read fell from 250 MB/s to 50. That run came 19 s after the first had written its 14.4 GB.

### A rack is lost: 66.9 s

Twelve nodes were cut off about 3 s into the job, with the first ledger, a store node and a gateway. **The job took no longer:** 10.0 s, against 11.3 and 10.0. Small jobs waited for up to 6.2 s.

**The read took 47 s, because the service allowed it only two requests at a time.** A bundle took just 0.06 s, and the client's disk was idle. The small jobs' client had moved to the same coordinator during the ledger's failover,
and a coordinator divides its streams equally among all downloads of the last 6 s, finished or not. That gave a share of 8 tiles, and a bundle counted as three. It is filed as [R2620](bugs/R2620-small-downloads-throttle-a-large-one.md), since it was found after the source was frozen.
The healthy runs escaped it only because their two clients had chosen different coordinators.

## The guard: 600 workers with 5% impaired

**The p99 is two to three times that of 0.2.0, so the guard is missed.** The traffic, its seed and its clock are those of [0.2.0's run](the-number-on-many-machines.md#the-fifth-run-the-number-with-200-jobs-in-each-phase): 200 jobs in 300 s, until one block is read.
The workers were one-core processes, eight to each of 75 nodes, without TLS. Ceph had 17 nodes of eight cores, where it had had 28 of two. All 200 answers were right, as were the 59 of the healthy row.

| seconds after the upload: median, p99 | small (106) | medium (33) | large (27) | lookups (34) | small, upload included |
| --- | --- | --- | --- | --- | --- |
| 0.2.0, impaired, on other machines | 0.47, 1.70 | 1.20, 3.03 | 4.3, 15.6 | 1.17, 3.82 | 0.48, 10.9 |
| **0.3.0, impaired** | 1.13, **4.76** | 2.40, **8.42** | 10.9, **32.4** | 2.67, **7.40** | 1.17, 6.8 |
| 0.3.0, healthy, only the first 59 jobs | 0.96, 5.53 | 3.07, 6.77 | 8.1, 25.1 | 2.40, 5.74 | 0.96, 5.5 |

**The impaired workers are not the cause.** Job by job, those 59 took 0.96 of their healthy time when impaired. But the healthy pass came first, with colder caches, so that understates the cost.
During the impaired phase, the worker processes used 3.0 of each machine's cores, and their tasks only 1.4. The hosts took 0.8 in the mean and 4.0 at most. Each machine received 47 MB/s, or 14 GB in the phase, so its caches did not stay warm.
A machine's disk holds about 20 GB of cache, while the stock has 19.5 and each phase brings 10 more.

**The first attempt was spoilt, and showed a collapse.** As for 0.2.0, we warmed the caches with the same jobs at three times their rate. The pool had not worked that off when the healthy phase began 130 s later, and it did not catch up in the next two minutes.
Small jobs took 6 to 27 s, and two large ones of the warm-up passed their limit of 200 s. Each machine had 6.5 cores busy and received 131 MB/s throughout. We ended both drivers and their jobs, so those answers were not all checked.
The impaired phase began two and a half minutes later, on its first schedule. No budget was left for a whole healthy phase.

### The version is slower, not only the machines

We then ran both versions on the same twelve machines of eight one-core workers, in racks of eight and four machines. The traffic was the first 41 of those jobs at 0.4 of their samples, played three times at intervals of 60 s, with nobody impaired.
0.2.0 ran first, and each version ran once. All 246 answers were right.

| seconds after the upload: median, worst | small (17) | medium (10) | large (8) | lookups (6) | 0.3.0 over 0.2.0, job by job |
| --- | --- | --- | --- | --- | --- |
| 0.2.0, cold | 3.3, 8.8 | 7.0, 14.3 | 20, 78 | 6.5, 11.2 | |
| 0.3.0, cold | 3.4, 7.5 | 6.2, 10.7 | 26, 99 | 6.5, 8.7 | 1.00 in the median |
| 0.2.0, second pass | 0.80, 1.3 | 1.8, 4.4 | 3.5, 26 | 1.6, 2.5 | |
| 0.3.0, second pass | 1.3, 2.7 | 2.6, 11.4 | 15, 104 | 2.6, 7.5 | **2.04** |
| 0.2.0, third pass | 0.68, 1.5 | 1.6, 4.4 | 4.2, 21 | 1.2, 3.0 | |
| 0.3.0, third pass | 1.2, 1.9 | 3.2, 7.4 | 11, 72 | 2.4, 6.5 | **2.04** |

**Once warm, 0.3.0 took twice as long.** Its largest job never ended within its own pass, so each pass inherited work, and that magnifies the difference. The hosts took about the same in both runs (2,270 and 2,630 core-seconds).
The tasks used 6% less CPU in 0.3.0, and most plans were the same. The four machines of the smaller rack received 119 GB against 97, and used 30% more CPU. The other eight received 74 GB against 71.

We did not find the cause. The suspects are the changes since 0.2.0 that concern many small workers on one machine: [one queue for a link](one-queue-for-a-link.md), which already cost large jobs 6 to 16%, the common bound on a machine's caches,
and [repeating late tiles in place of parity](the-code-comes-free.md). None of them had run under this traffic on real machines. It is filed as [R2621](bugs/R2621-mixed-traffic-is-slower-than-in-0-2-0.md).

### It is not slower on one machine

We then played the same 41 jobs at 0.2 of their samples, on 24 one-core workers of one machine with 32 cores. 5be2bace and 82e2ba0c ran in turn, three times each, with two passes in each run. All 492 answers were right.
These are the second passes, in seconds after the upload.

| round | version | small: median, worst | medium | large | lookups | the workers' CPU-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 0.44, 1.10 | 0.80, 2.87 | 2.8, 21.7 | 0.98, 1.41 | 977 |
| 1 | 0.3.0 | 0.33, 0.79 | 0.75, 1.85 | 3.1, 16.1 | 0.51, 1.31 | 778 |
| 2 | 0.2.0 | 0.34, 0.84 | 0.80, 2.32 | 2.9, 20.0 | 0.89, 1.30 | 903 |
| 2 | 0.3.0 | 0.41, 0.89 | 0.69, 1.83 | 3.1, 16.9 | 0.61, 1.52 | 780 |
| 3, on a busy host | 0.2.0 | 1.78, 3.03 | 3.53, 6.27 | 11.0, 77.4 | 2.96, 7.08 | 1,163 |
| 3, on a less busy one | 0.3.0 | 0.44, 0.98 | 0.87, 3.33 | 4.3, 19.1 | 0.98, 2.20 | 779 |

In the quiet rounds the two versions are level, or 0.3.0 is quicker, and it needs a sixth less CPU. **So the loss needs several machines.** That points to the link's queue or to the fetching of rows and tiles, and away from the planner and the kernels.
Round 3 also shows that a busy host can make this traffic four times as slow, so one run of each version on the pool is weak evidence of the loss's size.

## The checks without a verdict, and the SSL errors

Both came again in the million's job. This time the workers logged why a task failed.

**Twenty of about 9,300 checks failed, because the tile's maker was not heard for 3 s.** The workers logged 27 such requests. In 22 of them, the host was taking more than 2.5 of the eight cores of the checker or the maker, and eleven were
between the same two machines. Four went to a machine whose disk had hung for 9 s and which sent nothing meanwhile. The checks were repeated, as they should be. The first series' 42 had no such log, but probably had the same cause.

**All 331 SSL errors have one traceback:** uvloop tries to write encrypted bytes to a connection that is already closed. They came on 78 nodes, nearly all during the job.
We infer that a peer had hung up on a reply which it no longer needed, such as the loser of two attempts. We did not reproduce it. No task's failure names such an error, but each is logged as an error and may alarm an operator.

## A quarter of the pool: the candidates

Eight racks of three nodes were borrowed three times, before the runs above. Each figure is one run, and every answer was right. Compare only within one set of machines.

| set | version | dense: upload + job + rest | pairs of 100,000: upload + job + rest | GB received in the job of pairs |
| --- | --- | --- | --- | --- |
| 1 | before the changes | 22 + 16 + 21 = 59 | 53 + 41 + 1 = 95 | 65 |
| 1 | squads, and chunks straight to the disk | | 39 + 29 + 1 = 69 | 56 |
| 2 | the same, and Ceph caches its count of the quota | 13 + 18 + 32 = 63 | 42 + 36 + 1 = 79 | 54 |
| 2 | that, with 24 transfers for a worker in place of 6 | 8 + 14 + 35 = 57 | 46 + 40 + 1 = 86 | 61 |
| 3 | with 6 transfers | | 55 + 42 + 1 = 99 | 51 |
| 3 | the same, with a rack lost 13 s into the job | | 33 + 47 + 1 = 81 | 60 |

[Squads](squads-that-share-their-rows.md) and [the read and the upload](the-dense-table-on-a-pool.md) say what each change gained by itself. No comparison here has the three runs in turn that it would need.

- The rack that was lost held the first ledger, a store node and a gateway. Only the two jobs of set 3 can be compared, since the healthy run's client lost half its cores to its host during the upload.
- In set 1, the hosts took 4.4 and 3.4 of the eight cores of two store nodes during an upload. From set 2 on, we chose the store's nodes as above. Uploads of pairs stayed at 80 to 140 MB/s, so with three nodes to choose from, that did not help.
- A script that was to time bare downloads on set 1 did not run, because we had broken it with a late edit.

## What stands in the way

1. **A worker fetches 80 MB/s, on a link that carries several times that,** and the million's job needs 22 GB for each. That is 275 of its 288 s. More transfers gained nothing, for the second time.
   Chunks and tiles would have to move without the interpreter, and in larger requests. A real machine of 96 cores would need far fewer rows, which we could not measure.
2. **The million's upload takes 139 s, in which the workers have no task.** It runs at 59% of the client's link. With no job at all, it would use up 70% of the aim of 200 s. The job would have to start on the rows that have arrived.
3. **The dense table's phases run one after another.** Its last 17 s are the read, at up to 260 MB/s, which one thread of the client decrypts. Before that lie 7 s of upload and 11 s of a job whose arithmetic needs 0.5 s.
4. **A download's share of the store does not go by its size,** so a stream of small downloads can make a large one take more than twice as long.
5. **A lookup's upload takes longer than its job.** We did not profile it on the pool.
6. **Small jobs take 0.3 to 0.4 s until they are done, even while the pool is idle,** and 0.25 s more to save. So their median is already at the aim for the p99.
7. **Mixed traffic has become slower since 0.2.0,** for a reason that we do not know. It is the first thing to look into.

## Not measured, and what it all cost

- **1.5 million people.** By the million's rates it would cost about 190 core-hours, which the budget did not have beside the guard. `main_job batches:1500000x175000` has run only with 3,000 people.
- **The million with a rack lost,** since these nodes' disks hold it only with three store nodes in a rack. Nor was a rack lost during an upload or a read in this series.
- **The traffic with whole answers, cold cohorts or a lost machine.** `benchmarks.traffic` can now play these, but has done so only at a tiny size on one machine.
- **Version 0.2.0 at full size on the same machines,** a whole healthy phase on 600 workers, and any run three times.

| borrowing | core-hours, with start-up, restarts and checking |
| --- | --- |
| trying the scripts, on nine nodes | 3 |
| a quarter of the pool, three times | 84 |
| starting the full pool | 43 |
| three dense tables | 46 |
| the million | 104 |
| the lookups | 31 |
| the 600 workers, of which the impaired phase was 66 | 204 |
| both versions on 96 workers | 24 |
| **all** | **539** |

## The first series

All that follows is of earlier commits, and stands as it was written.

### The questions, written before the machines were borrowed

The target's pool is eight machines of 96 cores that also hold the store, the ledger and the coordinators. Its clock runs from a command's first byte until the whole answer is on the user's disk.
Nobody has run that clock across machines, or put all roles on the workers' machines. One machine cannot tell us, since it has no link between client and pool, and no rack to lose.

1. How far is a dense table of 60,000 x 60,000, from two beds to a file, from what the client's link and disk need for its bytes? The aim is 1.3 times.
2. In each phase, are the machines busy, waiting, or held up by a few of them? Which ones are last, and why?
3. The same for related pairs at 175,000 markers. Does the client's link, the store or the workers' CPU bound them?
4. Do the store and the coordinators get the CPU that they need beside the workers?
5. What does the loss of a whole rack cost in mid-upload, in mid-job and in mid-read? The aim is 1.3 times the healthy wait.
6. What do small stored jobs take meanwhile? The aim is a p99 of 0.6 s.
7. Is today's version faster than 5be2bace on the same machines?

Eight racks of three eight-core nodes answer all of these for a quarter of the price. One run on eight racks of twelve then shows what changes with the size.

### The answers in short

| on 96 eight-core nodes, at dae61380 with the changes below | seconds | the limit | the aim |
| --- | --- | --- | --- |
| a dense table of 60,000 x 60,000, from two beds to a file | 41.5 and 50.4; 36.5 with 24 store nodes | 15 to 16 | 1.3 times the limit: **missed**, at 2.4 to 3.3 times |
| the same, with a rack lost in mid-job | 39.9 | 17 | 1.3 times the healthy wait: met in this one run |
| related pairs of a million people at 175,000 markers, 1% missing | 521, which is 111 core-hours | 107 | 200 s: **missed** |
| small stored jobs beside the dense table | median 0.47, worst of 34: 1.28 | | a p99 of 0.6 s: **missed** |

**The machines mostly wait, and there is hardly a tail.** In every cold job, a third to a half of all core time is idle while tasks wait for their inputs. A worker fetches 55 to 105 MB/s, on a link that carries 385.

Every table was tested in full by Freivalds' test, and every file of pairs was recounted. None was wrong. **One run was not checked:** our own time limit ended the benchmark before it had judged the pairs of 250,000.

### The pool, and what it limits

A rack of three or twelve virtual machines stands for one large machine. Each has one worker with eight cores. Some of a rack's machines also run its store node, gateway, coordinator, ledger, etcd or head. TLS was on.
[The benchmarks' README](../benchmarks/README.md#where-the-main-jobs-time-goes) has the method. The limit is the upload's bytes over the client's link, plus the longest of the kernel, the download and the client's disk.

- **A rack does not share a cache, as a real machine does.** So up to twelve times as many input bytes cross the network. This is the largest difference from the target, and it makes the jobs slower.
- **A store node has the link and disk of one small machine.** Eight such disks cannot hold the million, so that run had three store nodes to a rack, and could not lose one.
- **The links are tunnels that use the machines' cores,** with round trips of 2 ms. With all of 24 machines sending at once, each carried about 385 MB/s. The client sent 400 to 1,200 MB/s, and received 310 to 700.
- **Fresh memory is dear.** The host takes free pages back within seconds. Touching 24 GB took 7 to 10 s, and 1 s when repeated at once. The host also took 6 to 17% of the cores during jobs.
- **Each borrowing gives other machines.** The same dense command took 31 s on one set and 57 s on a set with a 40% slower kernel. So compare only within one set.
- A lost rack was cut off without a word, and came back after the run.

### The table at full size

Times are seconds from the first byte. The machines of the upload and the read are the eight gateways, and those of the products and checks are the 96 workers.

#### The million: 521 s

The limit is 58 s for 44 GB at the client's 749 MB/s, and 48 s for the products' 37,000 CPU-seconds. A sampled screen has no fixed number of multiply-adds, so its measured CPU stands in for them.

| phase | began | half | 90% | last | the pool's cores until 90% | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| upload | 1.9 | 139.0 | 139.1 | 139.2 | 88% had no task. Network 4%, host 3%, workers 2%, store 2% | 321 from the client |
| products | 143.8 | 498 | 510 | 518 | **39% waited for inputs,** 28% worked, 11% waited for a peer's tile, network 8%, host 7%, no task 5% | 70 into each worker, and 57 to its disk, which was 3% busy |
| checks | 157 | 506 | 515 | 518 | within the row above | |
| read | 518.2 | 518.5 | 518.8 | 519.0 | 95% had no task | 2 |

Writing the file took the last 2 s. An upload's request of 7 MB took 0.31 s, and its slowest 1% over 0.68. The coordinators together used 0.7 of a core.
The tail is 8 s. The last worker had a kernel 19% slower than the median, received 17% more, and also ran a store node. It was only 34% busy, so it waited too.

**The job's time is its bytes.** The workers received 2,490 GB, or 57 times the cohort: 14 to 49 GB each, and 24 in the median. At 70 MB/s that is the job's 374 s.
Some needed more than their caches held, which was 14 GB beside a store node and 21 GB elsewhere. Of about 18,000 tasks of checking, 42 failed without a verdict and were repeated. We did not find out why. No worker was quarantined.
Eight machines that each share one cache would fetch at most 350 GB. **We did not measure that,** and the earlier 382 and 412 s were on machines whose eight workers did share one.

#### The dense table: 41.5 s

This run had eight store nodes, and small jobs beside it. The limit is 2.4 s for the upload, and 13.4 s for 5.2 GB at the client's 390 MB/s. The disk needs 3.1 s, and the kernel 0.3.

| phase | began | half | 90% | last | the pool's cores until 90% | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| upload | 0.9 | 9.3 | 9.4 | 9.5 | 88% had no task | 235 from the client |
| products | 10.4 | 16.2 | 17.4 | 18.5 | **40% waited for inputs,** 17% worked, no task 12%, a peer's tile 10%, network 9%, host 8%, the disk 2% | 70 into each worker |
| checks | 10.8 | 16.5 | 17.7 | 18.5 | within the row above | |
| read | 15.8 | 40.5 | 40.7 | 41.2 | 85% had no task. The client used two of its eight cores, half of that for its tunnel | 211 into the client |

An upload's request took 0.87 s, and its slowest 1% over 1.83. A bundle took 0.13 s, and 0.66. The last worker had a kernel 14% slower than the median, and was 27% busy.
The run of 50.4 s was the cluster's first, and its upload took 15.6 s.

### A quarter of the pool

Each row is one set of machines, and each figure one run.

| version | dense: upload + job + rest | pairs: upload + job + rest |
| --- | --- | --- |
| 5be2bace, on the first set | 12 + 12 + 44 = 68 | 150,000: 42 + 146 + 2 = 190 |
| 51677384, on the first set | 17 + 12 + 32 = 61, and 12 + 13 + 31 = 56 | 150,000: 31 + 84 + 1 = 117. 250,000, unchecked and beside small jobs: 68 + 184 + 1 = 252 |
| with the new read, on a second set | 6 + 12 + 12 = 31, and 32 and 34 with the variants below | 100,000: 21 + 65 + 1 = 88, and 90 |
| with bands queued once, on a third set | 14 + 12 + 90 = 117 | 100,000: 37 + 44 + 1 = 82, and 90 |
| 52706288, on a fourth and slower set | 15 + 16 + 26 = 57, and 61 | 100,000: 59 + 40 + 1 = 101, and 79 |

5be2bace ran once and last, and the client's link was slower then (368 MB/s, against 590). So the dense rows do not show that 51677384 was faster. In the run of 117 s, the client's disk was 97% busy at 144 MB/s,
although it had just taken 1,670. We suspect the host, but have not excluded the mapped bands of the draft.

| a rack is lost | at 51677384; healthy 56 and 61 s | at 52706288; healthy 57 and 61 s |
| --- | --- | --- |
| in mid-upload | 73 | **87,** with the first ledger. The upload stood still for about 4 s, but the read took 17 s longer, and we do not know why |
| as the upload is completed | **104.** The completion took 25 s. The upload before it was 15 s slower than usual, while the store erased 11 GB | not run. 5fe74baf has since shortened the ledger's failover |
| in mid-job | 62 | not run; see the full size above |
| in mid-read | **79.** The rate halved for the rest of the read | 61, with a coordinator and a monitor |

Small jobs of 2,000 x 2,000 beside a healthy run had medians of 0.4 to 1.0 s. Their worst, of 43 to 55, was 1.4 to 1.6 s. Beside the pairs of 250,000, before links had one queue, it was 10.6 s. With the first ledger lost, it was 6.3 s.
The store and the coordinators did not seem short of CPU: their machines were under half busy.

### What we changed, and what we tried

| change | by itself |
| --- | --- |
| **Bundles go to each gateway in turn,** 16 at once. All had gone through one coordinator's own, at 160 MB/s | the wait after the job fell from 31-32 s to 22, on the same machines. That trial also had larger buffered bands |
| **One thread at a time decrypts,** and 16 more bundles may pass a late one | 12 to 15 s on the second set, at 370 MB/s of its link's 680. But 23 to 30 s on later sets. Not timed apart, except as below |
| **A band's chunks are queued once.** Each of several hundred tiles had made a task for every chunk, which held the event loop for the first 6 to 12 s. Workers looked late, so others took their tiles and fetched those rows too | the job fell from 65 s to 44, twice each, and the tiles done by others from over 1,000 of 1,275 to 169 and 357. The machines were other ones, and f5d9c07a came between |
| buffered bands of up to 1 GiB, in place of mapped ones | 14.5 s against 12.1. Dropped |
| 24 transfers for a worker, in place of 6 | 64.5 s against 65.4. Dropped. We had guessed that the window was the limit |
| touching all free memory before the job | 43.8 s against 43.9, since the host takes it back |
| three times as many upload bytes under way | 240 and 289 MB/s, against 173 and 244. The store's writes only took longer. Dropped |

We also guessed that the ledger's lock held up uploads. It takes 3 to 4 ms of a request's 430 to 560. A worker's recount takes 30 to 40, and **the store's write 280 to 400.**

Python reads one TLS record of 16 kB at a time, and gives up the interpreter's lock for each. Sixteen threads that read bodies of 4.5 MB over loopback, on eight quiet cores, got these rates in two runs:

| | MB/s | CPU-seconds a gigabyte |
| --- | --- | --- |
| as it was | 328, 394 | 5.2 |
| reading straight into one buffer | 427, 569 | 4.0 to 4.8 |
| **one thread at a time takes all that has arrived** (a prototype, which also read into one buffer) | 787, 989 | 1.0 to 1.3 |
| pyqwest | 1,475, 2,212 | 1.2 to 1.6 |

pyqwest is faster still. We did not take it, since every client would need it, and it cannot use the client's `SSLContext`. It is the next step for links of over 5 Gbit/s.

### What stands in the way

1. **A worker fetches only about 100 MB/s, while it serves as much.** It then uses 1.1 cores, and its interpreter's lock was held in about 60% of the samples. No single line stands out: the largest are the buffer for each reply,
   reading files, and encrypting on the event loop. More transfers gain nothing. Chunks would have to move without the interpreter.
2. **A worker fetches far more than its products need.** Whole rows travel although the screen reads a sample of their markers, and checks and repeats need other workers' rows. The planner forecast 99 s for the million's job.
   Several changes to sampled jobs came after that run. With them, 100,000 people took 40 and 47 s on the slower set, where the workers still waited for inputs a third of the time.
3. **The phases run one after another.** Workers have no task during the upload, though they could be fetching. The draft starts only 2 to 3 s before the job ends, since it needs whole bands of rows.
4. **Uploads run at the store's rate:** 75 to 450 MB/s with eight store nodes, and 320 with 24. Each byte crosses the network about seven times.
5. **A read reaches only 30 to 55% of the client's link.** A gateway has a bundle ready in 50 ms, and the client's cores are mostly idle. Its requests stop now and then, probably while a band is finished or written.

### Not measured

The million with a rack lost, 1.5 million people, lookups among the million, a warm job, and 5be2bace at full size. No figure here has the three runs in turn that a comparison needs. All the runs together cost 438 core-hours.
