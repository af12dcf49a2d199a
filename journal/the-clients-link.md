# The client's link

## The problem

On the full pool, a dense table of 60,000² took 36 and 48 s against a limit of 19 ([where the time goes](where-the-time-goes.md)). Its last 17 s were a read at up to 260 MB/s on a link of 349.
The million's upload ran at 336 MB/s on a link of 566, began 4.2 s late, and 5 s passed between its end and the first product.

## Decrypting

Python's `ssl` gives up the interpreter's lock for each record of 16 kB. Sixteen threads read bodies of 4.5 MB over loopback, on a machine with a load of 20 to 47, in two to four runs each:

| | MB/s | CPU-seconds a gigabyte |
| --- | --- | --- |
| as it was: one thread at a time decrypts | 233 to 329 | 3.7 to 5.6 |
| the same, through `MemoryBIO` into one buffer | 383, 493 | 1.9, 2.2 |
| that, without taking turns | 218, 292 | 3.3, 4.6 |
| **pyqwest, part by part** | 869 to 1,366 | 1.8 to 2.1 |
| pyqwest, the whole body in one call | 1,359, 1,637 | 1.9, 2.1 |

We took pyqwest part by part, since a request must report its progress and be able to withdraw. But it cannot replace the standard library, so `client/transport/native.py` puts it in front of that:

| what pyqwest lacks | what the client does |
| --- | --- |
| importing it takes 30 ms | it is imported only after 16 MB have come over TLS |
| it cannot use an `SSLContext`, and its own search for authorities fails on a machine without CA files | it gets exactly the authorities that Python's context has loaded. After the first requests, those include one that was found in `SSL_CERT_DIR` |
| it refuses a server's certificate that is its own authority, as `openssl req -x509` makes it. Its messages hold the signed URL | after any failure before the answer, other than a timeout, the standard library asks that server for 10 s, and names the cause if it fails too |
| its threads do not survive a fork, and it cannot start them again | a child of a process that has imported it uses the standard library |
| it has no wheel for glibc before 2.28, where the rest of the client installs | the client does without it on CentOS 7. Other systems that old need Rust to install it |
| it does not show its socket, on which a gateway without TLS proves itself | uploads and plain HTTP stay as they were. A TLS write gives up the lock only once |

The taking of turns is deleted. So a read that cannot use pyqwest is slower than before: by the figures of the first series, 330 to 390 MB/s against 790 to 990 on quiet cores. A client with a proxy in its environment uses httpx, as before.

**By itself,** on a machine that ran nothing else but whose host was busy: `kinmul fetch` of a done table of 40,000² (2.2 GB on the wire) to the disk, with TLS, eight gateways, eight cores for the client, and a link limited by `tc`.
The clients of 9961a908 and of this version ran in turn, and every table passed Freivalds' test.

| link | before: seconds | MB/s | now: seconds | MB/s |
| --- | --- | --- | --- | --- |
| 350 MB/s | 11.3, 10.1, 10.3 | 219, 246, 243 | 8.0, 7.9, 8.2 | 311, 320, 310 |
| 2,000 MB/s | 11.3, 10.5, 10.5 | 213, 234, 230 | 6.6, 7.0, 6.4 | 394, 390, 414 |

The client's CPU was 15 to 18 s before, and is 17 to 19. On that machine the next limit is near 400 MB/s, at which the client writes 1.2 GB/s. We did not separate the disk from the expanding and hashing of tiles.

## The link after the job

Twelve workers of eight cores made a table of 30,000² for a client with pyqwest. It then read at its link's rate, 320 to 360 MB/s, but the time after the job only went from 3.9 to 5.8 s (four runs) to 4.0 and 5.1. The traces show why.

- **The read cannot start much sooner.** Four fifths of the checks ended within 1 to 2.2 s, at the job's end.
- **Early tiles came in rounds of 96.** Each round let its requests run dry. It then waited up to 0.4 s for the job's next report, although it had not used the last. A round now takes up new tiles until a band is whole.
- **The link stood still for 0.5 to 0.7 s at a time after the job,** while bands were written whose tiles had all come. The requests run only 32 bundles ahead of the writer. Such bands now lie evenly among those that need the link.

We timed those on the idle machine, with a table of 36,000² and a link of 350 MB/s. The draft was offered a third of a done job's tiles, without a whole band, and was then completed. Each figure is one of three runs in turn.

| | the early tiles, MB/s | seconds after them |
| --- | --- | --- |
| with pyqwest alone | 229, 243, 256 | 3.86, 3.77, 3.83 |
| and rounds that go on | 256, 267, 253 | 3.90, 3.73, 3.93 |
| and bands in an even order | 259, 263, 248 | 3.50, 3.55, 3.78 |

So each gains about 6% of its own phase, which is less than the traces had suggested.

**On the twelve workers, the time after the job did not fall:** 3.8, 4.1 and 5.3 s, on other machines and beside small jobs. The link now has room, and **the writer is the limit.** Nearly all of the table's 3.6 GB is written after the job,
at 650 to 1,010 MB/s, while the client uses 1.5 to 2.1 of its eight cores and its disk is a fifth to a quarter busy. So the writer's threads wait for one another, and we did not find out where. The clearing of buffers, below, is the first suspect, and was not timed by itself there.

**Considered, and not built.** A fetcher that never waits for the writer would send all that the disk cannot take to waiting files, on that same disk. And the disk cannot begin before a band is whole, except by writing rows of 4 to 8 kB.
So **a client whose disk falls to 250 MB/s stays bound by it,** from the job's end on.

**A wrong guess.** On our busy machine, the writing threads spent 15 to 22 s between them waiting for a band's buffer to be cleared. [Clearing it beside them](../experiments/transport/clearing-beside.patch) cut that to 2 to 10 s.
But on the idle machine the read ran at 394, 390 and 414 MB/s with it, and at 402, 356 and 423 without. It is left out.

**A gateway that is cut off** needed no change. One of four dropped all packets from 7 s on, in a read of 15 s on a link of 80 MB/s. The read ran at 77 and 78 MB/s, against 79.
With one of eight cut off on the link of 350 MB/s, it ran at 317, 312 and 312 MB/s, against 311, 320 and 319.

## The upload

**Its rate is the store's.** The client keeps 133 MB under way, which at 0.39 s a request is the million's 336 MB/s. So we [gave long uploads half as much more](../experiments/transport/wider-upload-window.patch).
With eight store nodes, the requests in flight rose from 19 to 28 in mid-upload, and the rate stayed near 220 MB/s. Workers were fetching during that upload, which slows it too. The patch is left out. It was not tried with the million's 24 store nodes, where it might gain.

No gateway was the cause: their mean times for a request lay between 0.43 and 0.58 s in the unchanged version, and each already writes to the store's endpoint on its own machine.
One upload stood still for 3 s at all ten gateways. Meanwhile one store node's disk was fully busy at 7 MB/s, and all other machines were nearly idle. Racing a late write under another key did not get past it, and we do not know why.

**Its start.** For a million people, the client took 0.4 s for the labels and 0.8 s to pack the sample IDs. It then sent those for 1.1 s before the first chunk. They now go beside the chunks.
On our busy machine, the first chunk was stored after 2.7, 1.6 and 2.1 s, against 3.6, 2.9 and 2.8 for 9961a908.
The packing stays in front, since it refuses IDs that are too long before anything is sent.

**Its end is the coordinator's.** After the last of 31,250 chunks, on our busy machine, the completion took 3.0 s and the submission 0.9 s. The client took 0.2 s.

## One machine

A table of 24,000² from files in memory had [seemed 10% slower](what-the-fixes-of-0-3-1-cost.md) than in 0.3.0, of which 0.3 s was the hashing of its inputs.
Each thread now hashes one long part through one buffer, which took a first pass over 150 MB from 51 and 55 ms to 23 and 29. We then ran both versions in turn six times, each on a new service, and checked every table.

| seconds | 359f8457 | now |
| --- | --- | --- |
| all | 8.91, 8.89, 8.79, 9.00, 9.05, 8.83 | 9.98, 8.95, 8.89, 8.81, 8.74, 9.09 |
| medians: all | 8.90 | 8.92 |
| until the job is accepted | 2.50 | 2.69 |
| the job | 5.93 | 5.88 |
| after it | 0.54 | 0.48 |
| the workers' CPU | 151 | 150 |
| the client's CPU | 12.4 | 13.1 |

**The two are level.** The sending is still 0.2 s slower, which fits the two passes of hashing. The rest of the earlier loss did not come again, and no role uses more CPU but the client.
In the run of 9.98 s, the machine's cores waited 7.8 s for their host, against 0.3 to 2.0 in the others. So we take the earlier rest for such noise, of which three runs could not tell.
