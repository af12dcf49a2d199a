# The way of an entry

## The problem

Two beds of 40,000 x 60,000 give a table of 6.4 GB, which is 2.2 GB as stored. At 5be2bace the command wrote 15.1 GB. Each entry was compressed once, expanded twice,
hashed ten times and sent four times. These are the steps, in nanoseconds for an entry of 1.34 stored bytes, on one Zen 5 core of a busy machine.

| step | times | each | at 40,000², CPU-s | what we did |
| --- | --- | --- | --- | --- |
| the archive: reading, two hashes, TLS at both ends, a write and its syncs | 1 | 5 to 6 at the store alone | over 8 | moved out of the wait |
| Blosc, compressing; expanding | 1; 2 | 1.3 to 2.3; 0.8 to 1.3 | 5 to 8 | rewritten |
| holder to gateway to client | 1 | 3.7 at the gateway alone | over 6 | left to the transport |
| BLAKE3 of the entries | 2 | 0.52 | 1.7 | kept |
| BLAKE3 of the stored bytes, outside the archive | 6 | 0.17 | 1.6 | kept |
| joining tiles that came out of order | up to 2 | 0.1, estimated | 0.3 | removed |

So the ten hashes, which looked worst on paper, are about one percent of the 288 core-seconds of a nine-second wait. The third copy and the compressor are most of what could go.

## The archive rests

A job is done when two machines have synced each segment. The store's copy is promised, but not its moment. It was made at once, and so took disk and cores from the job, and then from the reader.

Now a segment of a dense table rests on its holders while the job runs, for two seconds after it, and while the table is downloaded. The rules are in `coordinator/results/backlog.py`:

- It rests for a minute at most, so a long job's archive only lags by that much.
- It does not rest if a holder is silent, if its job needs the store to be done, or if the store has refused the table. Nor does it rest once one of its cohorts is deleted, since erasing that waits for the archive. The first version missed this for a running job.
- Whoever needs the archive ends the rest: a user who waits for it, a late read, a worker that leaves, a deleted cohort, a backup, or `kinmul archive`.
- Resting segments take at most a quarter of a holder's room, and half of the backlog at which new jobs wait. Any others are archived as before.
- A table's first 64 MiB are archived at once. So small tables behave as they did, and a full store still shows early.

A reader may call another coordinator than the table's archiver, so the lease's row says until when the table is being read.

**Its gain by itself.** `benchmarks/table_bytes.py --samples 28000`, with `LONGEST_REST_S` at 0 and at 60 in turn, new data each time, and every table tested. Other work shared the machine and its disk (load 20 to 90), so the written bytes include some of that. These are all runs.

| | the wait in seconds, without; with | all CPU-s, without; with | the store's CPU-s, without; with | GB written, without; with |
| --- | --- | --- | --- | --- |
| on a disk of 1 to 2 GB/s | 12.6, 14.2, 10.6; 10.0, 10.5, 8.5 | 156, 149, 141; 97, 124, 104 | 8.1, 7.8, 8.5; 3.4, 3.5, 3.5 | 9.4, 9.1, 7.6; 7.5, 7.2, 6.3 |
| in memory, in the other order | 10.8, 17.0, 11.2; 8.5, 14.3, **17.0** | 136, 130, 167; 120, 109, 147 | 7.0, 5.9, 6.8; 3.1, 3.1, 3.3 | |

The archive then ended 1.2 to 2.5 s after the command, where it took 0.5 to 0.8. The workers' CPU fell in all six pairs by more than their sending can explain. We did not find out why, and equal runs differed by as much.
In memory, more of the download was left when the job ended: 1.4 to 2.9 s against 0.5 to 0.8.
No disk as slow as 300 MB/s was at hand, so the aim of 1.3 times the disk's own time is **not shown**. By count, 12.0 GB must be synced at 40,000², and the archive's 2.2 GB have left the wait.

**The price.** For up to a minute, more of a table has two copies where it had three. If both holders of a segment are lost in that time, it is computed again, as before, but there are more such segments.
The work is also only moved. A job that follows at once meets the archiving of the one before.

| option | why not |
| --- | --- |
| A longer `_give_way` at the holder | The archiver takes a slow copy for a late one, and asks the other holder too. |
| Resting whenever anybody downloads anything | On a busy service every large table would always rest for the whole minute. |
| Fewer streams during a job | The same bytes would still reach the disk within the wait, until the streams were so few that it was a rest. |
| One file, linked by both holders, where they share a disk | It would save 2.2 GB more under `kinmul up`. But one bad sector would then take both copies. |
| Holders that do not sync, on a pool of one machine | A power cut would undo recorded progress. |

None of these was built.

**Tested on a running cluster.** A testing model kept tables of 150 MB resting, by a download that never ends. They were archived after 57 s, and after 63 s when their archiver's coordinator was killed, since the next one begins its own minute.
A backup, a stopped node, a stopped `kinmul up`, a deleted cohort and an erased user each ended the rest within seconds. Every table was exact, also after both holders were wiped, with 200 MB of `worker.tile_bytes`, and in a store that uploads had filled.

## Frames written and read in C

R, Zarr and the web page read a tile as a Blosc frame with bitshuffle and LZ4, so the format stays. But a product needs little of a general compressor. Its low bit planes are noise, and its high ones are constant
or nearly so. `analyses/c/frames.c` transposes the bits with AVX2, and looks for matches at three distances only: the byte before, the row above and the plane below. Its reader takes any such frame, also those of earlier
versions, and expands it straight into the caller's band. Other machines, and any frame that it declines, go through the library.

A tile of 1,024 x 2,048, at a machine load of about 80. The library's tile was in the cache, and the new code's was not. Times are nanoseconds for an entry, and varied by a third.

| genotypes | bytes, library; new | compressing, library; new | expanding, library; new | an old frame by the new reader |
| --- | --- | --- | --- | --- |
| common, 60,000 markers | 1.344; 1.362 | 2.26; 0.76 | 1.31; 0.46 | 0.73 |
| common, 10,000 | 1.223; 1.235 | 1.31; 0.45 | 0.86; 0.38 | 0.82 |
| common, 512 | 0.928; 0.929 | 1.41; 0.50 | 0.96; 0.50 | 0.90 |
| rare | 0.574; 0.594 | 1.39; 0.58 | 0.94; 0.40 | 0.60 |
| rare, counting the major allele | 0.996; 1.038 | 1.71; 0.65 | 1.02; 0.43 | 0.80 |
| three populations | 1.360; 1.363 | 1.35; 0.56 | 0.82; 0.48 | 0.65 |

One pass over such a tile in memory takes 0.15 to 0.18, so each direction is about three times its floor. In a profile of a 28,000² job, the workers spent 1.2 CPU-s of 77 in this file.
**The frames are 0.1 to 4% larger,** and about 12% for a table whose entries are mostly zero. Where the disk is the limit, 1.3% of two copies can cost more time than the CPU saves: 0.2 s against 0.1 at 250 MB/s and 32 cores, by estimate.

The checker now expands a tile by code of ours, and other programs by Blosc. So the reader keeps to all of LZ4's rules, and `tests/reducers/test_frames.py` damages frames at random: whatever it accepts, Blosc must read alike.
That test also passed under the address and undefined-behaviour sanitizers.

What was tried on the way:

- **The first reader was hardly faster than the library,** at 0.95 to 1.1 for a tile outside the cache. It waited for the lines that it was about to write. Prefetching the next row halved that.
- **Matches of at least 8, 6, 5 and 4 bytes** gave 1.372, 1.366, 1.363 and 1.362 bytes. We expected short matches to cost time, and could not measure any.
- **Leaving the lowest plane unsearched** would have spent a bit on each zero that pads a tile at the table's edge.

**Fewer bytes are not to be had in this format.** Taking off each row's and column's share, as [unstored products do](what-an-entry-costs.md), saves about a tenth. But Blosc cannot undo it, and the documented digests are those of the Blosc frames.

## What stayed, and why

- **The two hashes of entries.** XXH3 would take 0.06 in place of 0.52, and save 1.5 CPU-s. But a repair must match the hash that an older version recorded, and a worker of 5be2bace must match its partner's voucher.
  That takes a field in the plan, and a mistake there fails a repair or blames an honest worker. Hashing at only one end would let one faulty machine make a segment irreparable.
- **The segment's own hash,** 0.5 CPU-s at both holders. It is the object's name, by which the store, the scrub and backups know that the object is sound.
- **The gateway's hash,** 0.3 CPU-s. The client checks again, so no wrong entry depends on it. But without it, a holder with a confused disk could hand a user somebody else's bytes.
- **Two syncs for a segment,** of the file and of its folder. One would do on ext4, but not by POSIX. A large table's segments have up to 64 MiB, so the second sync adds no bytes worth counting. Its time was not measured.
- **TLS from holder to gateway.** Pieces already travel without it in a cluster that has no authority of its own. Segments could too, but the manual promises that calls to workers are encrypted.

## The read's distance from its floor

A second download of the 28,000² table, from the archive to a file in memory, in one run under `perf` on the busy machine:

| CPU-s for a gigabyte of table | store | gateway | client | all | floor |
| --- | --- | --- | --- | --- | --- |
| | 0.6 | 0.7 | 2.5 | 3.8 | 1.0 |

An earlier profile of 5be2bace, on a quieter machine, had 4.1, so this aim is **missed**. The service's 1.3 is about a third each for TLS and hashing, for the system, and for Python and copies.
Of the client's 2.5, expanding and BLAKE3 are 0.4 together. Most of the rest is the system's: fresh pages for the file and the bands, and waking threads.
