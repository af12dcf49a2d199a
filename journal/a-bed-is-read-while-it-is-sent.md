# A bed is read while it is sent

**The problem.** A gigabyte uploaded cost 26 to 34 CPU-seconds over all roles, where the floor is 3.3: one read, transposition and hash in the client, three
hops, a hash and a count at gateway and worker, and two writes. A file of 100,000 x 175,000 was read three times before its first byte was sent.

All seconds are from 32 quiet virtual EPYC cores, with six workers and the service's folder in memory. They run from the command's start until its cohorts are
stored. "Two" is two beds of 40,000 x 60,000 (1.2 GB), and "wide" is one of 100,000 x 175,000 with 1% missing (4.4 GB). Both versions read the same files, and
gave the same digests. `benchmarks/upload_cost.py` measures the same things.

## Together

c5367692 and a4a2ad8a ran in turn, three times. The newer also has the changes to the workers' caches, which probably explain most of the workers' gain.

| | before | after |
| --- | --- | --- |
| two: seconds | 5.17, 5.15, 5.25 | 3.71, 3.89, 3.60 |
| two: CPU-seconds a gigabyte | 26.4, 26.9, 26.4 | 19.6, 20.5, 19.3 |
| of those: client, gateways, workers, store, ledger | 7.0, 7.5, 6.6, 3.7, 0.7 | 4.9, 5.0, 5.3, 3.3, 0.3 |
| wide: seconds | 19.3, 19.8, 20.1 | 12.3, 11.9, 11.6 |
| wide: seconds before the first chunk leaves | 5.2, 5.4, 5.3 | 1.1, 1.0, 1.1 |
| wide: the client's peak memory, GB | 4.7 | 0.67 |
| two beds of 2,000: seconds | 1.23, 1.36, 1.35 | 1.23, 1.42, 1.28 |

## Each change by itself

Each row switches one thing off in the newer version. These are all runs. One series was cut off by our own time limit, before its last case.

| without | seconds | CPU-seconds a gigabyte |
| --- | --- | --- |
| nothing | two: 3.51 to 3.89; wide: 11.6 to 12.3 | 19.3 to 20.5; 19.9 to 20.9 |
| reading once | two: 4.05, 3.86; wide: 13.3 | 20.3, 20.3; 22.6 |
| runs of chunks | two: 4.41, 4.76; wide: 17.3 | 21.7, 22.2; 24.2 |
| the checksum and the kept connections | two: 3.73, 3.79 | 22.7, 22.1 |
| freeing sent chunks | two: 3.92 | 20.4, and 1.7 GB of memory |

**Reading once.** Any two bits of a bed are a call, so the validating pass only ever tested each marker's last byte. Now only that byte is read, and only if it
has filler. A file that is not in the system's cache still gets a pass in order, since a band's small reads would be ruinous from a disk. The test for a merged VCF needs each
sample's counts. They are taken as the rows leave, and the refusal comes before the completion. A file that begins with many gaps is still judged at once.

Files of over 131,000 markers, and all uploads with `--keep` or `--remove`, went through a scratch file. They are now read in bands too, up to a million markers.
A read costs 0.8 µs however short it is, so wide files get bands of 128 MiB: at 175,000 markers that cut reading and hashing from 3.9 to 2.2 CPU-seconds a gigabyte, and at 450,000 from 7.1 to 3.8.
The scratch file needed about 2 on a warm machine, but all of it before the first byte. A map of the file was not tried, since its pages count as resident and a shrinking file kills the process.

**One hash at each hop.** Gateway and worker count first and hash afterwards, so one BLAKE3 vouches for the journey and for the counts. The gateway takes an XXH3
before that hash, and holds the store's ETag against it. Six hashes became three. A bundled store is no longer asked for a chunk before it is written.
An operator's S3 still is, since it may ignore the condition that keeps a spoilt write off a sound object. A gateway kept 4 idle connections for its 16 writes, and so kept shaking hands.

**Runs.** Up to 8 MiB of chunks share a request, a thread and two calls to the ledger. Each chunk brings its own signature, so the coordinator did not change, and an earlier
gateway refuses a run and gets the chunks singly. The first 32 chunks always go singly, so that a slow link shows before much is sent uncompressed. We first meant to merge
whichever chunks were waiting for a connection. That would merge nothing when the client is the bottleneck, which it was.

**Freeing chunks** mends [N2120](bugs/N2120-an-upload-keeps-the-chunks-that-it-has-sent.md).

## What did not pay, or was not built

| option | two: seconds | CPU-seconds a gigabyte | |
| --- | --- | --- | --- |
| The reply does not wait for the worker | 3.82, 3.77 | 21.1, 19.9 | No gain, since the worker counts while the store writes. The wait also bounds memory, and keeps the completion short. |
| Eight gateway processes | 3.92, 3.89 | 21.8, 20.8 | No gain. |
| Chunks of 8 MiB throughout | 3.37, 3.25 | 18.0, 16.4 | It changes every digest, so it only bounds what larger objects could gain. |

Packing several chunks into one object would keep the digests, but the store's own share of that gain is only 0.3 CPU-seconds. The rest is in the hand-over to workers.
Packs need a second index, and workers of the last version could not read them. So **objects are still of 1 to 2 MiB.** Ceph would gain more, and was not measured.

## The bottleneck had moved to the client's threads

Neither of the first two options helped, and the upload ran at 450 MB/s on two of the client's cores. Reading and hashing alone took as many seconds as CPU-seconds, with eight threads.
The interpreter's lock was held for only a fifth of the time. But each thread gave it up a dozen times for 2,048 markers, and we believe that threads which keep waking each other are put on one core.
Now each thread reads, recodes and transposes its share of a band in one call. On a busy machine, reading and hashing 0.6 GB fell from 1.65, 1.52 and 1.58 s to 0.66 and 0.79.
Steps of 8,192 markers had helped one file and not the other.

That change alone, 41ab4bf6 against 2ae1c3c6, in turn on the quiet cores. In the first and third of the newer runs the cores waited 2 and 12 s for their host.

| | before | after |
| --- | --- | --- |
| two: seconds | 3.70, 3.75, 3.60 | 3.47, 3.11, 3.46 |
| two: CPU-seconds a gigabyte | 20.2, 20.6, 20.2 | 22.3, 19.7, 22.4 |
| wide: seconds | 11.7, 11.8, 11.8 | 10.1, 9.1, 11.0 |
| two beds of 2,000: seconds | 1.30, 1.29, 1.22 | 1.26, 1.25, 1.33 |

So it gains a tenth of the time, and no CPU. Chunks now leave at 490 to 590 MB/s with about twelve cores busy, and we have not found what bounds that. The two options above should be tried again.
Both versions also had the workers' new bulk client, which did not make the gateways cheaper here.

## Tested on a running cluster

A testing model uploaded beds of 260 MB, with X, Y and MT. In 21 combinations of filters, `--align` and `--absent`, it compared digest, labels and record with those of 8466f891.
It also rewrote, cut and deleted the file on the way, killed the client, the gateways, a worker and the store, flipped a bit in a run, and put in gateways of 5be2bace. Every cohort had the digest that numpy gives.

It found one fault. Beside a second cohort, a merged file was now first asked why it lacks markers. Had its user answered `--absent missing`, the refusal that was put off would never have come.
So a refusal to pair two cohorts now lets that one go first.

One 400 or 403 ends the runs for the rest of an upload, also if only a bit was flipped. That costs only time, and was left.

## What is left

The aim of 12 CPU-seconds a gigabyte is missed: it takes about 20, which is six times the floor.

- **TLS in Python** is still paid by the worker's and the store's servers. With its copies, we estimate it at 1 to 1.5 CPU-seconds a gigabyte in each.
- **The client** needs 0.8 s to start and read labels, which is 0.7 CPU-seconds a gigabyte for two beds. The rest is mostly short reads, and the first touch of its bands.
- **The completion** takes 0.12 s for two beds and 0.45 for the wide one. It was left as it is.
- **Uploading a stored cohort again** now costs more than a new upload: 4.6 s and 28.5 CPU-seconds a gigabyte, though nothing is sent. Workers copy each chunk within the store, and count it twice.
- VCF and pgen must still be read to their end before any sample is whole. They gain only on the way out, and were not timed.
