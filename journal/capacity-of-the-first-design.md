# What the first design could carry

**Replaced by [docs/capacity.md](../docs/capacity.md).** These figures are from before the grid code, stock Ray and the stock store.
They are still the only ones for 600 and 1,000 workers.

## Measured

On virtual machines: workers on **one-core machines with 4 GB**, 6 one-core coordinators, 46 two-core store nodes keeping two
copies, one ledger, no TLS. A core multiplies about 1,100 G a second. The network is tunnelled: a worker's link gives about
120 MB/s, and moving a gigabyte costs several CPU seconds. Processors differ by up to a factor of two. **Each figure is from one run**,
and every entry of every table was checked: none was wrong. Impaired means that a changing 5% of the machines were paused, slowed or
rebooting. benchmarks (`benchmarks/README.md` at 9484253) has the commands and the records, and
[the journal](the-tail-at-600-workers.md) the reasons for what was missed.

### Traffic on 600 workers

Four to each of 150 machines, at `6077f9c` with a first form of the bounds on second attempts. 1,000 jobs that are not repeats, in
750 s, with 60,000 markers and **0.32 of the real samples**. Turnaround includes uploads. The machines were 50% busy by their own count
(their hosts showed 68% at one look), and a third of that was arithmetic.

| seconds, p50 / p99 | small (593) | medium (281) | large (126) |
| --- | --- | --- | --- |
| healthy | 1.29 / 5.27 | 3.94 / 14.41 | 11.4 / 49.5 |
| impaired | 1.51 / 6.50 | 4.49 / 15.88 | 13.2 / 69.9 |
| p99 against healthy; the aim is 1.10x or 1 s | **1.23x, +1.2 s: missed** | **1.102x: just missed** | **1.41x: missed** |

![Turnaround by size class](images/traffic-600-workers.png)

The typical job is a tenth slower. The large class's p99 comes from one pile-up of the largest jobs, which fills the pool.

**Rivals**, on the first 160 s of the same traffic and the same schedule of faults, which began up to 17 s before the jobs did. With so
few jobs, p99 is the worst or the second worst.

| impaired, p50 / p99 | small (108) | medium (42) | large (11) |
| --- | --- | --- | --- |
| kinmul | 1.4 / 7.6 | 4.7 / 7.5 | 9.3 / 38.7 |
| both inputs split | 1.5 / 18.5 | 6.6 / 19.3 | 22.5 / 41.4 |
| uncoded | 1.4 / 8.0 | 4.2 / 11.1 | 10.2 / 29.8 |
| Dask, float32 | 3.2 / 9.2 | 6.3 / 46.7 | 59.0 / 173.5 |
| kinmul's p99 over Dask's; the aim is a third | **0.82: missed** | 0.16 | 0.22 |

![The rivals' turnaround](images/traffic-600-workers-rivals.png)

Dask uploads, checks and stores nothing. It needs about ten times the CPU, so this traffic overloads it, and its large jobs' times are
mostly queueing. One of its warm-up jobs did not end within 300 s.

**A burst.** Ten times the rate for 20 s, from one researcher's 240 jobs, with 20 machines frozen for 30 s at its peak and 5% impaired
for the first 170 s. Nothing was lost or refused, and the last was done after 196 s. Others' small jobs had a median of 8.4 s meanwhile and
at worst 26.6 s: **5 times their quiet p99, where the aim is 3.**

### 1,000 workers

Four to each of 250 machines, at `616449f`. Started together, all were live within about 40 s.

| | jobs | a coordinator, of a core | the head | result |
| --- | --- | --- | --- | --- |
| impaired, 48% busy, samples x 0.25 | 304 in 80 s | 0.30 to 0.46 | 0.12 | p99 5.4, 8.6 and 33.5 s; none failed |
| overloaded, samples x 0.2 | 1,000 in 40 s | 0.45 to **0.52** | 0.08 | 26.7 G multiply-adds a second a worker; **three submissions gave up after 75 s** |
| 100 workers, a tenth of that work, 9 one-core store nodes | 100 in 40 s | | | 37.5 G a worker |

No process of the ledger passed 0.03 of a core. Throughput a worker at 1,000 is **71% of that at 100, where the aim is 80%**. The
coordinators were the limit, at 750 times the users' rate of jobs. Beyond 256 machines this network also delays a first packet to a peer.

### The largest jobs

A cohort with itself, on 300 machines with one worker each (`worker.memory_bytes` 2.6 GB), 5% impaired, at `616449f`. The planner's job
began with cold caches, and the 16 x 16 job found what that had left. The phases overlap, so they are given as times since submission.

| | 200,000 x 60,000 | the same | 60,000 x 200,000 | the same |
| --- | --- | --- | --- | --- |
| code | 12 groups of 1 x 20 in 24 | 16 x 16 in 300 | 12 groups of 1 x 19 in 23 | 16 x 16 in 300 |
| upload, before submission | 42 s | | 47 s | |
| first stripe committed | 7.5 s | 24.3 s | 7.1 s | 19.0 s |
| last product | 25.0 s | 109.5 s | 16.5 s | 66.1 s |
| **checked, durable table** | **26.3 s** | **110.4 s** | **18.9 s** | **66.6 s** |
| CPU seconds: multiply, decode, check | 1,490, 189, 181 | 12,018, 302, 228 | 558, 11, 76 | 5,152, 28, 58 |
| the busiest worker's link, GB in and out | 1.3, 1.7 | 3.5, 3.7 | 1.0, 1.1 | 3.0, 2.9 |
| a worker's peak memory so far, all its processes | 1.4 GB | 2.6 GB | 2.5 GB | 2.5 GB |
| stored, one copy | 26 GB | 26 GB | 2.7 GB | 2.6 GB |
| kernel and links alone | 5.2 + 5.7 s | 42 + 25 s | 2.0 + 3.4 s | 18 + 25 s |
| the job against that; the aim is 2 | **2.4: missed** | 1.6 | **3.5: missed** | 1.5 |

The kernel's time is the measured multiplying, spare products included, spread over 285 machines; at the kernel's best rate the first ratio
would be 2.8. The links' time is for the bytes that a worker cannot avoid, or in the first column for two copies of the table into store nodes at
200 MB/s each. The planner's jobs lose most at the start, while every worker waits for its first inputs.

## Extrapolated: 600 workers of 8 cores on 10 Gbit/s

Nothing here was measured on such a pool. At the users' 120 jobs an hour it is idle nearly all the time: the traffic
above, at its real size, is about 170 CPU seconds of arithmetic a job, or 6 of 4,800 cores. So turnaround is set by bytes, and
the pile-ups that made our tails should be rare.

| | expect | limited by |
| --- | --- | --- |
| uploading 200,000 x 60,000 (3 GB) | 30 to 45 s | the client's link and the store |
| a job of a few thousand samples on each side | 1 to 3 s | fetching, if its cohorts are new |
| the largest A·Aᵀ (26 GB stored) | 45 s with 12 store nodes that take 100 MB/s each, and in inverse proportion down to about 10 s | the store |
| the largest A·Bᵀ (52 GB stored) | twice that | the store |
| a tenfold burst | 60 of 4,800 cores | the store, at 1.4 GB/s with both copies |

The figures for the store on this page are from [our earlier store](stock-seaweedfs.md); stock SeaweedFS takes about 1.7 times its CPU for a replicated write.
Give store nodes two cores or more. One-core ones took about 30 MB/s each.

**Storage.** A table takes 1.3 bytes an entry, and a replicated store holds it twice. That traffic's mean table has about
1.5·10⁹ entries, so 120 jobs an hour write some **0.5 TB an hour**. Set `policy.keep_tables_s` or quotas, and steer
researchers to `kinship --min`, which stores next to nothing.

## What gives out first at 10,000 workers

By reasoning from the loads above:

1. **Coordinators.** Each calls every worker at least every 6 s, and plans and places each job against the whole pool, in a process that
   can use about one core. At 1,000 workers that is already 0.3 to 0.5 of one. More coordinators share the jobs, but not the calls: each
   would have to watch a part of the pool.
2. **Joining.** The head's news goes out in rounds, so a start waits a second for every 128 workers: over a minute at 10,000.
   [That bound](a-worker-comes-back.md) probably has to be loosened beyond 3,000.
3. **The store.** Writing costs a node 8 CPU seconds a gigabyte or more, and every node's repair lists every key on every node.
