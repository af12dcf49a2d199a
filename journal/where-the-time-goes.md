# Where the main job's time goes on the target's pool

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

## The questions, written before the machines were borrowed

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

## The answers in short

| on 96 eight-core nodes, at dae61380 with the changes below | seconds | the limit | the aim |
| --- | --- | --- | --- |
| a dense table of 60,000 x 60,000, from two beds to a file | 41.5 and 50.4; 36.5 with 24 store nodes | 15 to 16 | 1.3 times the limit: **missed**, at 2.4 to 3.3 times |
| the same, with a rack lost in mid-job | 39.9 | 17 | 1.3 times the healthy wait: met in this one run |
| related pairs of a million people at 175,000 markers, 1% missing | 521, which is 111 core-hours | 107 | 200 s: **missed** |
| small stored jobs beside the dense table | median 0.47, worst of 34: 1.28 | | a p99 of 0.6 s: **missed** |

**The machines mostly wait, and there is hardly a tail.** In every cold job, a third to a half of all core time is idle while tasks wait for their inputs. A worker fetches 55 to 105 MB/s, on a link that carries 385.

Every table was tested in full by Freivalds' test, and every file of pairs was recounted. None was wrong. **One run was not checked:** our own time limit ended the benchmark before it had judged the pairs of 250,000.

## The pool, and what it limits

A rack of three or twelve virtual machines stands for one large machine. Each has one worker with eight cores. Some of a rack's machines also run its store node, gateway, coordinator, ledger, etcd or head. TLS was on.
[The benchmarks' README](../benchmarks/README.md#where-the-main-jobs-time-goes) has the method. The limit is the upload's bytes over the client's link, plus the longest of the kernel, the download and the client's disk.

- **A rack does not share a cache, as a real machine does.** So up to twelve times as many input bytes cross the network. This is the largest difference from the target, and it makes the jobs slower.
- **A store node has the link and disk of one small machine.** Eight such disks cannot hold the million, so that run had three store nodes to a rack, and could not lose one.
- **The links are tunnels that use the machines' cores,** with round trips of 2 ms. With all of 24 machines sending at once, each carried about 385 MB/s. The client sent 400 to 1,200 MB/s, and received 310 to 700.
- **Fresh memory is dear.** The host takes free pages back within seconds. Touching 24 GB took 7 to 10 s, and 1 s when repeated at once. The host also took 6 to 17% of the cores during jobs.
- **Each borrowing gives other machines.** The same dense command took 31 s on one set and 57 s on a set with a 40% slower kernel. So compare only within one set.
- A lost rack was cut off without a word, and came back after the run.

## The table at full size

Times are seconds from the first byte. The machines of the upload and the read are the eight gateways, and those of the products and checks are the 96 workers.

### The million: 521 s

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

### The dense table: 41.5 s

This run had eight store nodes, and small jobs beside it. The limit is 2.4 s for the upload, and 13.4 s for 5.2 GB at the client's 390 MB/s. The disk needs 3.1 s, and the kernel 0.3.

| phase | began | half | 90% | last | the pool's cores until 90% | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| upload | 0.9 | 9.3 | 9.4 | 9.5 | 88% had no task | 235 from the client |
| products | 10.4 | 16.2 | 17.4 | 18.5 | **40% waited for inputs,** 17% worked, no task 12%, a peer's tile 10%, network 9%, host 8%, the disk 2% | 70 into each worker |
| checks | 10.8 | 16.5 | 17.7 | 18.5 | within the row above | |
| read | 15.8 | 40.5 | 40.7 | 41.2 | 85% had no task. The client used two of its eight cores, half of that for its tunnel | 211 into the client |

An upload's request took 0.87 s, and its slowest 1% over 1.83. A bundle took 0.13 s, and 0.66. The last worker had a kernel 14% slower than the median, and was 27% busy.
The run of 50.4 s was the cluster's first, and its upload took 15.6 s.

## A quarter of the pool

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

## What we changed, and what we tried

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

## What stands in the way

1. **A worker fetches only about 100 MB/s, while it serves as much.** It then uses 1.1 cores, and its interpreter's lock was held in about 60% of the samples. No single line stands out: the largest are the buffer for each reply,
   reading files, and encrypting on the event loop. More transfers gain nothing. Chunks would have to move without the interpreter.
2. **A worker fetches far more than its products need.** Whole rows travel although the screen reads a sample of their markers, and checks and repeats need other workers' rows. The planner forecast 99 s for the million's job.
   Several changes to sampled jobs came after that run. With them, 100,000 people took 40 and 47 s on the slower set, where the workers still waited for inputs a third of the time.
3. **The phases run one after another.** Workers have no task during the upload, though they could be fetching. The draft starts only 2 to 3 s before the job ends, since it needs whole bands of rows.
4. **Uploads run at the store's rate:** 75 to 450 MB/s with eight store nodes, and 320 with 24. Each byte crosses the network about seven times.
5. **A read reaches only 30 to 55% of the client's link.** A gateway has a bundle ready in 50 ms, and the client's cores are mostly idle. Its requests stop now and then, probably while a band is finished or written.

## Not measured

The million with a rack lost, 1.5 million people, lookups among the million, a warm job, and 5be2bace at full size. No figure here has the three runs in turn that a comparison needs. All the runs together cost 438 core-hours.
