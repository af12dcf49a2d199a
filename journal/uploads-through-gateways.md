# An upload passes through a gateway once

**The problem.** From two bed files of 16,000 x 60,000 to a table, uploading took 11 to 13 s of 29, and the job 3 ([the third design](the-third-design-until-read.md)).
A chunk was compressed, PUT to a staging key, read back by a worker, expanded, written under its digest, expanded again to test that write, and fetched and expanded by a second worker.
The coordinator made two calls to workers and one to the store for each. The floor is one synced write, about 0.3 s for those 480 MB.

**The design.** The documented URLs now name gateways, so there is one path. A gateway hashes and counts a chunk, and then writes it under its digest while it hands it to one worker.
That worker keeps it, tells the other homes, and counts again. The PUT is answered when the store has the chunk. A gateway sends twice what it takes; handing to every home would have made that three to seven times.

| what had to stay | how it does |
| --- | --- |
| confirmed only when the store has it | counts are recorded after the checked write, and the completion lists the prefix, since a restore may have replaced the store |
| a flipped bit is caught | before the gateway: by the digest in the header, or else by the completion's. After it: by the store's ETag and a second hash, as before |
| the second machine's count | counts are recorded only if a worker on another machine gave the same. Otherwise the old confirmation runs, from the store, with its third machine and its quarantine |
| no user writes a final key | the gateway names the key, by the hash that it computed |
| a digest opens nothing | a chunk is looked for only under the upload's own prefix, and the user's own earlier cohort |
| quotas | the ledger is asked before each write, since one URL could otherwise store any number of different bodies |

The completion lists chunks and does not read them again. So one that rots in the store after its checked write is found by the scrub or a job, as was any chunk that had been confirmed on its arrival.

**Where the counts wait for the completion.** [Earlier](uploads-and-downloads.md) we chose the coordinator's memory. A gateway is another process, and a plain HTTP client carries no receipts, so they now go to the ledger.
It had a row for each chunk anyway, for the quota. Chunks that arrive together share a call, and these calls are not synced: a lost row costs one more reading of its chunk.

## Does compressing pay?

One Zen 5 core of a busy machine, and one chunk of 1.92 MB. Hashing it takes 0.5 ms, and counting 0.25.

| frequencies | size | compressing | expanding |
| --- | --- | --- | --- |
| uniform from 0.05 to 0.95 | 80% | 6.0 ms | 5.3 ms |
| from 0.05 to 0.5 | 67% | 5.6 | 4.2 |
| rare, Beta(0.3, 3) | 39% | 12.6 | 4.2 |

On common variants it does not. It saves 0.4 MB, which is 0.3 ms of a 10 Gbit/s link, and costs 6 ms and then 5 at each of three steps and on every worker that uses the chunk.
So a chunk is compressed if a sample shrinks by 40%, or if the upload moves under 150 MB/s. The price is a quarter to a half more of the store's disks for such cohorts; quotas always counted packed bytes.
Our first rule for a slow link was a PUT of over 0.5 s. With 64 PUTs at once that is any rate under 245 MB/s, and a machine that was short of CPU began to compress.

## What it gained

`benchmarks/upload_rate.py` on 32 idle cores with AVX2: the whole command, six workers, 60,000 common markers, the two versions in turn. "Before" is cee1dd8, and "after" lacks the last three rows of the next table.

| samples | before: seconds | CPU of all processes | after: seconds | CPU |
| --- | --- | --- | --- | --- |
| 16,000, new | 2.80, 2.61, 2.57 | 10.2, 9.6, 9.1 | 2.06, 2.17 (one not kept) | 6.9, 7.6 |
| 40,000, new | 6.17, 5.45, 4.99 | 24.0, 23.4, 21.4 | 4.36, 4.35, 4.19 | 16.7, 16.9, 16.6 |
| 40,000, again | 2.93, 2.99, 2.92 | 18.6, 17.6, 18.2 | 2.71, 2.59, 3.03 | 16.9, 15.7, 17.6 |
| 200,000, new | | | 19.0 | 83 |

That is 180 MB/s, far from the floor, with five cores busy. The old path took 2.6 s here for what had taken 6 on a crowded host, so part of the 11 to 13 s was probably the host's.
We suspected the disk and the gateway. But timers showed a chunk leaving the gateway 60 ms after it had come, while the client waited over 400: the client's threads were queueing for the interpreter's lock. They held it for only 1 ms a chunk,
but gave it up dozens of times, in httpcore's poll of every idle connection and in the small numpy steps of the compression's sample. The rate then fell under 150 MB/s, and the client began to compress as well.

Each change by itself, on a busy machine of 32 cores:

| change | measure | before | after |
| --- | --- | --- | --- |
| the gateway, and no compressing | CPU of the service for 240 MB | 6.2, 6.7 s | 5.0, 5.3 |
| four processes, kept memory, TLS to the worker, no search of a .bed for a VCF's header | two cohorts of 16,000, until accepted | 4.1, 4.3 s (3.1, 3.7 before the gateway) | 2.7, 3.0 |
| one process for labels, started with the coordinator | the first completion | 0.96 s | not timed again; later ones took 0.16 |
| sampling every 16th chunk | 240 MB to a sink, median of four | 0.91 s | 0.83 |
| connections for each stream | the same | 0.91 | 0.81 |
| both, and a chunk in one piece | the same | 0.91 | 0.56 |

With those three, on a more crowded host and not in turn with the old version, 16,000 took 1.75, 2.14 and 1.45 s, and 40,000 took 3.46, 4.11 and 4.57. So the larger file, which is read in bands during its upload, gained little,
and the aim of 350 MB/s is missed. We suspect the reader's threads at the same lock, and have not shown it. Sending 200,000 samples to a sink, the client peaked at 520 MB.

The gateway as one process lost to the old path, which had six workers to share the work. Two cohorts of 2,000 to a .npy took 1.6 s there, of which importing is 0.5, reading labels 0.35, sending 0.2 and the job 0.25: the aim of 1 s is missed.

## Racing a late write

Another endpoint does not help against a slow disk, since the key chooses the disks. So a late write is repeated under `cohorts/ID/1/DIGEST`, and then `/2/`. We had meant to record which key won, in the index or the ledger.
That would have changed the cohort's hash or the backup's format. Instead `Store` reads the keys in turn, a backup keeps the chunk under the first, and erasure deletes the prefix. A loser was never checked, so a reader passes a damaged one too.
The single folder has one disk, and is not raced.

`benchmarks/raced_writes.py` simulates 1,563 chunks, writes of 50 ms, and one node of 28 that adds 2 s to the 11% of keys that it holds. Seconds, three runs at 1.2 GB/s and two at 0.6, on two busy cores:

| link | healthy | one key | two | three | four |
| --- | --- | --- | --- | --- | --- |
| 1.2 GB/s | 2.65, 3.65, 3.50 | 10.3, 10.5, 11.1 | 5.4, 5.9, 5.8 | 4.4, 4.5, 4.9 | 4.4, 4.2 |
| 0.6 GB/s | 5.06, 5.07 | 9.8, 9.5 | 7.0, 6.8 | 5.9, 5.8 | 6.4 |

With three keys a slow node adds 15 to 17% at 0.6 GB/s, and misses the aim of a quarter at 1.2 GB/s (22 to 67%), where a stream that waits 0.3 s for its race is itself the limit. A fourth key, and a first wait of 0.02 s in place of 0.1, gained nothing.
A real Ceph with a slow node has not been measured. A later read of a raced chunk still asks the slow node first.

## Impostors (N161)

Without TLS, the client asks each new connection for a proof that only this start of the gateway's node can give. It came with the URL, as its fragment. The node holds its port for as long as that key lasts, so an impostor has nobody to relay to.
A proof for each request would have cost a round trip a chunk. We first encrypted what goes to a worker with AES. By then workers took TLS on their own ports, which also proves who counted, so we use that.
The way from the gateway to the store is still open, since S3's client has no step for a challenge.

## Left

- Derived chunks still pass through staging, and the chunks of an earlier cohort are copied by workers. So a repeated command still stores its cohorts again.
- Both files are opened before either is sent, since cohorts that do not match are refused unsent. A bed file of over 240 MiB is then read during its upload, and a smaller one before it.
- Nobody is given a URL of the store any more. The probe for buckets that let a signed upload copy, `Store.upload_urls` and the store's public port can go.
