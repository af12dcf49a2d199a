# From a million people's first byte to their pairs

## The instrument

A million people at 175,000 markers are 44 GB, which fit neither a client's disk nor its memory. `benchmarks/biobank.py` makes any rows as they are read.

| option | verdict |
| --- | --- |
| draw every call | 600 MB/s would need five billion random numbers a second |
| three chromosomes from 1,024 founders, as the other benchmarks have | one pair in 340 shares a third of the genome, which is 1.5 billion relatives |
| **two of 1,024 haplotypes in each of 171 segments** | chosen. Two packed haplotypes add up to packed genotypes, so a row is two gathers and an addition |

One core makes 750 to 930 MB/s, and 440 at 3,552 markers. Chunks compress to 80%, as common variants do. Strangers scatter by 0.0035, so the third degree's 0.0442 is over twelve times that.
One planted pair of that degree in forty falls below it by chance. So the judge recounts every planted pair, and asks for exactly those that reach the minimum.

## Uploading

One client sent about 180 MB/s, and the headline needs 350. CPU-seconds for a gigabyte, on a busy machine: client 5.2 (of which making the rows is 1.2), gateway 7.5, ledger 1.3, workers 9 to 15, the folder store 5 to 11.
All but the client are many processes. Its threads held the interpreter's lock for half of the time, and half of that was httpx: h11 copies each chunk, and each stream kept a pool of its own.
44,000 chunks of 4 kB went at 370 a second, as fast at the end as at the start. So the ledger's cost does not grow with the upload.

| change | by itself |
| --- | --- |
| chunks go through the standard library, as downloads do | the client's CPU for a tiny chunk fell from 3.1 to 2.4 ms, and for a gigabyte from 5.0-5.2 to 4.6 s |
| up to 96 streams in place of 48, while over 150 MB/s get through | not timed alone. By arithmetic, 48 carry 220 MB/s if a chunk takes 0.3 s. At first the further streams stayed once the store slowed down, which could only lengthen its queue |
| the folder store's later pages have 10,000 keys. Each page read and sorted the whole folder | listing 44,000 chunks took 1.5 s of CPU for 7.7. Their completion had taken 14.7 s |
| a .bed of over 8 GiB is read in larger bands | the headline's file was past the bands' 131,072 markers, and needed 44 GB of scratch first. Not run at that size, and a file that is not cached is still copied |

The first three together, with the client on 8 cores and the service on 24, for 64,000 x 175,000, in turn. The host was shared, so each run has the seconds for which our cores waited for it.

| MB/s (seconds waited) | first | second | third |
| --- | --- | --- | --- |
| before | 249 (16) | 144 (181) | 170 (99) |
| after | 383 (3) | 205 (85) | 422 (0) |

The old version had the worse luck, so the gain is nearer a half than the medians' 2.3 times. An undisturbed client now passes 350 MB/s on two cores.
Across machines that is not shown: seven Ceph nodes took 146 MB/s, about their raw rate, while each of two gateways used half a core.

## Many tiles

The last commit proves that every tile is there, which took 2.3 s for eight million, under the job's lock and within a call's 5 s. Above a million tiles that count is now a call of its own, with a minute and no lock.
The end then requires only that the epoch and the number of segments are unchanged. A longer deadline alone would have held up the renewal of all the owner's leases.

All pairs of 200,000 x 256 took 148 s of CPU, so two million would take over four hours of it, and were not run. To get many tiles cheaply, six workers had 128 MB each, which makes tiles of 128².

| samples | tiles | the workers' CPU | the coordinator's | its peak | a worker's |
| --- | --- | --- | --- | --- | --- |
| 9,400 | 2,775 | | | 136 MB | 185 MB |
| 94,000, stopped after about 73% | 270,480 | 1,600 s | 31 s | 160 MB | 211 MB |

The pace was steady, at 730 tiles a second in both. The time left was too hopeful early on: 188 s where 300 remained.

## What the client does with the pairs

CPU and peak memory, without a service, with half as many random pairs as samples:

| | 200,000 | 2,000,000 |
| --- | --- | --- |
| review and .kin0 | 0.6 s, 121 MB | 5.7 s, 545 MB |
| choosing the unrelated set, and writing it | 2.1 s, 142 MB | 23 s, 926 MB |

## Verifying a sample

Counting every pair again is the job's own arithmetic. Random blocks were the obvious sample, but thirty blocks say only that under 14% of the blocks are wrong, and nearly all are empty.
So `--sample N` draws N lines of the file, adds N random samples, and gives the ordinary check all pairs among those. 300 lines bound the share of wrong lines by 1.5%, and their 400,000 pairs are spread over the whole table.
It cannot find one missing pair, and says so. A dense table gets N random entries.

The inputs are still read and hashed whole. A few hundred random samples touch every page of a .bed anyway, and the hash shows that the answer is of these files.
On two cores, 1,000,000 x 10,000 took 10.8 s, where making and hashing the rows took 9.0. 40,000 x 175,000 took 7.9 s, and hashing 3.2.
