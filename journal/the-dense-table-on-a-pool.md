# The dense table on a pool: the read and the upload

## The problem

On the pool, a table of 60,000 x 60,000 took 42 to 50 s against a limit of 15 ([where the time goes](where-the-time-goes.md)). The read reached only 30 to 55% of the client's link.
We had guessed that its requests stop while a band of rows is finished or written. The draft began 2 to 3 s before the job's end, and uploads ran at the store's rate.

**Few figures here are from a quiet machine.** Ours had a load of 25 to 110 on 32 cores, and its host took up to 27% of them. On the pool, the host took 8 to 30% of the client's cores.
So we trust counts, and runs in turn on the same machines. The pool was a quarter of the full one: 24 machines of eight cores, with TLS and Ceph on eight of them.

## The read does not wait for bands

We put a client with eight cores behind a link of 400 MB/s and a round trip of 2 ms (the `Network` of `benchmarks/slow_links.py`), with TLS. It fetched a done table of 40,000² at **389 MB/s, with 16 requests
in flight throughout.** A second run had 337 MB/s, since it was given only half of the streams for its first seconds: a coordinator counts a download for 6 s after its end.
Two traces from the pool also had 13 to 16 requests in flight in nearly every second, at 263 and 166 MB/s. So the guess was wrong. There are two other causes.

**The client's disk is much slower than we had measured.** The benchmark tries it briefly, and got 1.9 to 2.2 GB/s. But `dd` needed 29.5 s for the table's 14.4 GB on one client, and 24 s on another.
There it wrote 8.6 GB in 5 s, and then about 300 MB/s. So **the limit on those two machines is 27 to 32 s, and not 13 to 19.** A third client needed only 15 s. The earlier limits used the same brief trial. That probably also explains the run of 117 s, whose disk was busy at 144 MB/s.

**One thread at a time decrypts, and that thread is saturated.** Its lock was held for 80 to 100% of the time at 260 to 470 MB/s, also with nothing written to the disk.
The whole process then used less than one core. Python gives up the interpreter's lock for each TLS record of 16 kB, and we believe that getting it back is what takes the time. These figures are from our machine. The pool's traces fit them, but the lock was not timed there.

| tried | result | |
| --- | --- | --- |
| 40 streams in place of 16, writing nothing | 6.3 s against 5.7 | dropped |
| decrypting straight into one buffer, past `http.client` | 6.3 and 6.4 CPU-seconds against 6.3 and 6.5 | dropped |
| pyqwest for bundles, writing nothing | 4.9 and 3.7 s against 4.5 and 8.7 | see below |
| pyqwest, to the disk | 7.1 and 8.7 s against 15.4 and 10.9, with 6.5 and 6.9 s of user time against 7.8 and 8.2 | see below |

pyqwest is the next step, as it was before. The runs are too noisy to say by how much. Every client would need it, and timeouts, proxies, interruptions and the trusted authorities would all need new tests.
It was [taken later](the-clients-link.md).

**The writer is not the limit.** By itself, it filled and synced 3.9 GB in mapped bands at about 3 GB/s on the pool's client. The first tiles of a band do wait for one another, since they all fault on the same pages in the same order.

| seconds to fill 3.9 GB, two runs each | the pool's client | another machine |
| --- | --- | --- |
| mapped bands, as shipped | 1.24, 1.17 | 0.84, 0.97 |
| the writing threads first share out the band's pages and populate them | 1.06, 0.88 | 0.62, 0.69 |
| the next band is read ahead | 1.27, 1.10 | |
| buffered bands, past the system's cache | 2.31, 3.45 | 1.34, 1.37 |

Populating gains a fifth to a quarter of a step that nobody waits for. It also dirties whole bands of zeros, which a machine with little memory would write twice. We left it out.

## Tiles come before their band is whole

A .npy on a disk is written in whole bands of rows. In a short job on many workers, each band crosses many regions, and none is whole until the job has almost ended.
[The draft](the-draft.md) had rejected keeping early tiles, because the order of the rows would hide the link's time. That holds only for long jobs.

When no band is whole, the draft now fetches up to 96 other tiles. They wait where the mirrored tiles of A·Aᵀ already did: 256 MB in memory, and the rest in files beside the draft.
They are held against the done job's digests like all others. This needs free room of half the table's size, and ends for good at the first error of the disk.

Two beds of 40,000 x 60,000 to a .npy on the disk, in turn, on our busy machine. The jobs took 8 to 34 s, so compare only the seconds after the job.

| link | the first tile came, in seconds after the upload | seconds after the job |
| --- | --- | --- |
| 400 MB/s, before | 8, 5 | 3.7, 4.6 |
| 400 MB/s, now | 2, 2 | 2.6, 3.8 |
| 200 MB/s, before | 26, 17, 8 | 9.1, 7.7, 8.4 |
| 200 MB/s, now | 11, 5, 3 | 6.6, 7.5, 6.0 |

That is 1 to 2 s, and less than the earlier start suggests. Few tiles are committed in a job's first half, and the link idles while a band is written whose tiles are all there.
Where the disk is the limit it gains nothing, and the waiting files may cost the disk up to a third more bytes. A killed command loses the tiles that wait.

Two things went wrong. The first test of the room asked for the table's whole size, which switched the change off on the pool's client. And a testing model found that under a quota, a half-written
file kept the quota full, so that 3 of 20 downloads failed which had fitted before. All waiting tiles and their files now go at the first error. A quota that the last file fills exactly can still end the download with "no room".

## An upload waited for Ceph's quota

Two uploads on the pool stored 45 and 52 objects a second, while all cores and disks were mostly idle. We had switched off the cache of Ceph's quota, so that each gateway would count what the others store.
So each write read all eleven shards of the bucket's index three times, and a read of a shard waits for the writes to it that are under way.

A gateway now goes by a count that is up to a second old, as long as the store has 512 MiB of room left for each node. Nearer to the quota, and whenever a placement group is not active, the count is exact as before.
A gateway starts with the exact count, and its node's supervisor switches the cache on. A fixed setting would have been shorter, but a second's writes can fill the slack of a small disk, and a full OSD answers not even deletions.

| in turn, on one store | exact | cached |
| --- | --- | --- |
| requests to the OSDs for each write | 36.5, 36.9, 36.4 | 7.8, 6.1, 6.9 |
| eight nodes on our machine, 96 writes of 1.9 MB at once: MB/s | 189, 149, 163 | 257, 189, 196 |
| the pool, one bed of 0.9 GB: seconds | 15.2, 14.7 | 12.1, 13.3 |

So it gains **15% on the pool, where we had hoped for several times.** The dense table's upload took 8.5 and 12.6 s with it, and 22.0 without it, but on other machines. Uploads for related pairs ran at 99 and 110 MB/s
with it, and at 85 and 120 without it, also on other machines.

A write still takes a tenth of a second within its OSD, and a request half a second. Twice the client's window gave 95 MB/s against 67, and then 213 against 197. Four times gave 216. The same upload thus
varied threefold within a minute, far more than any setting changed it. We suspect the hosts' disks, and have not shown it. The window stays as it is.

## The upload's CPU, and its first second

A gigabyte cost 18.9 to 24.8 CPU-seconds here, with TLS. In the run of 18.9, the workers took 5.3, the client 4.9, the gateways 4.4, the store 2.9, the ledger 0.4 and the rest 0.9.
The profiles are flat. A third to three fifths of each role's time is the kernel's, and fresh pages are most of what varies. No function of ours takes more than a tenth of any role, and the largest, the transposition, is needed.
Reaching 12 would take larger chunks or one hop less. We changed nothing.

The first chunk leaves after 0.77 s: 0.40 for imports, 0.20 for reading the labels, 0.10 for encoding them, and 0.05 for the first band. No part could give more than a tenth of a second.

On one machine, the upload waits for its bands. About 17 of its streams were waiting for rows and 9 were sending, while 20 cores were idle. Reading a band takes 30 ms by itself, and about 170 ms beside the senders.
We did not find out why. Twice the window did not help (3.7 s against 2.6 and 3.7).

## The aims that stay missed

| aim | measured | the distance, and its cause |
| --- | --- | --- |
| the pool's dense table in 1.3 times its limit | 57.5, 58.7 and 63.1 s on the quarter pool, none with tiles fetched ahead | About twice the 27 to 32 s that link and disk need on the slower clients. The disk can start only when bands are whole, which is 19 to 35 s after the first byte. The client then reads at 160 to 265 MB/s. |
| 40,000² in memory in 9 s | not timed again on Zen 5; it was 10.2 to 13.6 s | On AVX2 it took 19.0 s at best, as 2.6 + 15.8 + 0.2 and the start. The download is hidden, and the job alone takes 14.2 s on a quiet host. The upload precedes it, and the client takes 1 to 3.5 of the job's cores. Neither change here touches this case. |
| 16,000² at 5 times numpy | not timed in turn | One run on our machine took 4.1 s: 0.5 to start, 0.9 for the upload, 1.9 for the job and 0.8 after it. The first tiles came only as the job ended, so there is nothing to overlap. |
| 12 CPU-seconds a gigabyte | 19 to 25 | 1.6 to 2 times the aim; see above. |
