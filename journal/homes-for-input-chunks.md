# Input chunks have homes, and travel compressed

This replaces the trees of [When multiplying became cheap](teams-and-bytes.md).

Since then, chunks travel relative to a typical row, and go to disk in a pause: see [the second series](the-code-against-not-coding.md#what-was-changed-between-the-series). Later still, [they went to disk only when they had to](cheap-bytes-between-workers.md).

**The problem.** With grid codes a cold job is mostly fetching. Each job built its own trees over its own workers, so a
cohort that workers had just confirmed was read back from the store, and so was its index on a warm job. A frozen source
cost at least 0.3 s, in a job that should last half a second.

**Homes.** Rendezvous hashing of a chunk's digest over the whole pool ranks the workers. The first confirms the chunk,
keeps it, and tells the other homes to fetch it. A worker asks only those above it, so no two can wait for each other,
and requests no longer carry routes. A coordinator sends each worker the pool's addresses when they change.

- *Two homes* are enough for a large cohort. The 16 chunks of a small one would put a pool's readers on 32 links, so a
  small cohort gets up to six, and readers favour the homes that have fewest of its chunks.
- *A ring for each cohort* would balance exactly, but one new worker would move every chunk, and the cohort's digest is
  not known until its last chunk has arrived.
- *Relaying through spares* moves no extra byte, but a spare's link is already the busiest of its group. Not built.

**Compression.** One chunk of 128 x 60,000 is 1.92 MB, or 16 ms of a 120 MB/s link. Least CPU time of nine runs:

| data | zstd level | ratio | compress | expand |
| --- | --- | --- | --- | --- |
| rare | 1 | 1.50 | 1.4 ms | 0.9 ms |
| rare | 3 | 1.49 | 6.5 ms | 1.1 ms |
| common | 1 | 1.26 | 1.4 ms | 1.4 ms |

So expanding pays on the link, but not in the disk cache, where hashing a packed chunk takes 0.2 ms and a warm job reads
it again and again. A worker therefore keeps what it uses packed, and what it serves compressed. The served copy is sent
unchecked, since its reader checks it. A rotted one costs each reader a second request until its holder uses or evicts it.

**Passing a frozen home.** Six transfers share a link, so "three times the usual latency" is long even when one source
has sent nothing. But a backup costs a reader nothing while its link is idle. So a request is also late once no request
has received a byte for 20 ms. Backups still come from the [one budget](one-retry-policy.md). One reader fetched 32
chunks from 12 stand-in homes over a simulated link of 10 ms a chunk; median and worst of 15, in seconds:

| a backup goes out | healthy | one home frozen |
| --- | --- | --- |
| after 0.3 s beyond the usual, as before | 0.37, 0.38 | 0.77, 0.99 |
| after 0.05 s beyond the usual | 0.36, 0.40 | 0.44, 0.58 |
| that, or on an idle link (chosen) | 0.36, 0.45 | 0.38, 0.43 |

**A whole job.** 2,000² x 60,000, rare data, 3 x 3 of 12, on 20 workers that share no cache, in a network namespace
whose bytes were counted. Medians of four. The load average was over 130, so wall times say nothing, and the later
commit also has other changes to the scheduler.

| cold job | MB | workers' CPU s | store's CPU s |
| --- | --- | --- | --- |
| before | 486 | 3.5 | 0.40 |
| after | 257 | 3.0 | 0.26 |

**Wrong guesses.** I first let a coordinator try only eight workers for a chunk, and a test that freezes 39 of 40 failed.
And a worker that was missing from its own list of the pool could ask one below it, which allowed a cycle.

**Left open.** Homes ignore machines, so all of a chunk's may share one. The next in rank then reads it from the store.
