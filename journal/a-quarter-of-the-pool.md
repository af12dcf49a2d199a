# The third design on a quarter of the target pool

## The questions, written before the machines were borrowed

One machine has no network that costs CPU, no store that is slower than the workers, and 32 cores for both the service and the work. So it cannot say:

1. How far is a warm sparse job from its kernel's time when each tile crosses a network to its checker, and where does the rest go?
2. Are a small job's 2 s of accepting and a sparse answer's 29 s of reading gone, with a replicated store?
3. At what rate does a cohort go in, beside the store's raw rate?

The smallest cluster that shows all three is a quarter of the target: 19 machines of eight one-core workers, and seven store nodes.

## The first run, at 76497ef

One coordinator and its gateway on eight cores, a four-core head, one ledger, Ceph on seven two-core nodes, one eight-core client, no TLS. The machines were virtual and shared (EPYC with AVX-512),
a round trip took 2 ms, and their tunnels used their own cores. `benchmarks.many_machines` made the figures, at 60,000 common markers. Every answer that it compared was right.

| seconds until accepted, done and read | cold | warm | warm, uncoded | 9484253 on 150 workers, done and read |
| --- | --- | --- | --- | --- |
| 2,000² | 0.06, 0.59, 1.84 | 0.05, 0.21, 0.27 (twice) | 0.05, 0.17, 0.24 | 0.3, 1.0 |
| 15,000² | 0.09, 2.6, 2.7 | 0.12, 0.81, 0.87 and 0.90 | 0.06, 0.73, 0.76 and 0.93 | 1.4, 6.2 |
| 60,000² | 0.20, 9.7, 10.9 | 0.15, 4.5, 4.7 | | 7.7, 25 |
| 100,000², above a threshold | 0.12, 18.3, 18.5 | 0.11, 10.4, 10.8 and 10.9 | | |

The last column is an earlier run on other machines, which read three blocks, so it is no race.

1. **The sparse job took 1.8 times its kernel's time.** Its products used 933 s of CPU, or 6.1 s of the pool. Eight workers had no place in it. Its groups ended between 7.2 and 9.6 s:
   regions had equal numbers of stripes, but those at the table's edge have half the tiles. Checks took 6% of the CPU, and the network about a tenth.
2. **Accepting and reading no longer show**, but for a process's first read, which took 1.2 s.
3. **One client uploaded 66 to 102 MB/s** of packed genotypes.
4. **What we had not asked: a cold job takes twice as long as a warm one,** and every new cohort is cold. Each machine served eight groups with unrelated regions, and so fetched nearly both cohorts.
   See [neighbouring regions](neighbouring-regions.md).
5. The owner took 0.75 ms of the coordinator for each task, and the driver as much again. That is what bounds 15,000², whose products are 0.2 s of the pool.

## The second run's questions

Uploads now pass through a gateway, coordinators call workers directly, readers fetch bundles, and machines have neighbouring regions. What does each gain across machines, and how near is an upload to the store's raw rate?
Does a table of over 262,144 tiles run? And what does one frozen machine of 19 cost small and medium jobs today, before any work on stragglers?

## The second run, at 40c0392 with the last line of [neighbouring regions](neighbouring-regions.md)

The layout was the same, but the machines were others, and their kernel took 30% less CPU. So the two runs are no race.

| | |
| --- | --- |
| the store's raw rate, from one client | 113 MB/s in objects of 1 MiB, and 169 in 4 MiB |
| one client's upload of 60,000 to 250,000 samples | 119 to 141 MB/s, with 1.1 cores of one gateway |
| of 15,000 samples, and of 2,000 | 2.8 s, and 1.0 to 2.1 s |
| 30,000², until read: cold; warm | 4.0; 1.4 to 1.5 s |
| 100,000² above a threshold, warm, until read | 7.9 to 8.2 s. Its products' CPU is 4.4 s of the pool |
| the head during that job | 0.2 of a core, and its driver 0.04. In the first run, 0.5 and 0.3 |
| kinship of 250,000, cold, until read | 50 s, with the placement that lost, and 14.5 s of the pool in its products |

- **A large upload runs at the store's rate.** A small one does not.
- **The sparse job is still 1.85 times its kernel's time,** and the aim is 1.5. Of a machine's 64 core-seconds, the products took 36, the rest of its workers 10, and the machines' own tunnels about 7. The host took 2.5, and 7 were idle,
  since the last neighbourhood ended 1.0 s after the first. Every entry crosses the network to its checker, at 1.26 bytes.
- **A pool that grows after an upload reads the cohort from the store again,** since the chunks' homes move. That, and not the placement, made the first cold jobs of both runs take 18 and 19 s.
- **Two questions went unanswered, by our own mistakes.** For over 262,144 tiles we chose 1,100,000² x 256, without reckoning that its replies are 840 GB. It had not ended after 200 s. Nobody cancelled it, so all later timings
  shared the pool with it, and we have dropped them. And the plan of faults was refused for a bad argument, which we saw only afterwards, so no machine was ever frozen.

## The third run's questions

What does one frozen machine of 19 cost, with the code and without? And how long does a PCA take where each step crosses a network? All workers are there from the start, so that no chunk's homes move.

## The third run, at c9cc4c3

For the impaired half, one of the 19 machines was frozen for 4 s, then another, with about a second between. Jobs ran one at a time, the two schemes in turn. Seconds until read: median (worst), of so many jobs.

| | healthy | healthy, uncoded | impaired | impaired, uncoded |
| --- | --- | --- | --- | --- |
| 2,000² | 0.28 (1.36), 10 | 0.22 (0.60), 10 | 0.23 (1.07), 20 | 0.20 (0.36), 20 |
| 15,000² | 1.05 (3.31), 8 | 1.03 (3.08), 7 | 0.96 (2.34), 10 | 1.13 (1.59), 10 |

The healthy series include their cold first job. Each coded series includes its process's first read, which took up to a second in the other runs, and we did not record which job was the worst.
So these are too few and too mixed for a tail. The medians say that a machine which is already known to be frozen costs nothing, and that **the code shows no gain over not coding at these sizes**.

A cohort of 2,000 still took 0.9 to 1.9 s to upload, and one of 50,000 went in at 124 and 151 MB/s. The PCA was not timed: our script called it wrongly, and the machines had gone back by the time we saw that.
