# Reading a done table by bundles

## The problem

Before its first block, the client fetched a manifest of every tile and every sample ID. For two million samples that is 140 MB of digests. It then had URLs
signed, and made one request for each tile, each with a query of the ledger in the gateway.

Of an earlier file-to-file run of 29 s, 13 were neither upload nor job. Profiled on a quiet machine, 3.5 to 3.9 s followed the job; that run's host was probably crowded. Of those, 2.6 s were
spent only fetching 368 MB, without expanding or writing them. That machine's floors: 0.55 s to write the 1 GB and sync it, 0.2 s of loopback, 0.13 s of
hashing on one core. Fresh memory costs it 1.4 s a gigabyte, and a first write through the page cache 3.1 s.

## The design

- **An outline.** `job.result()` fetches the manifest without tiles, and without the IDs if they are many. Its size does not depend on the table's.
- **A listing for each read.** The client names tiles, or a range of segments. A coordinator checks the user's access, and answers with their digests and a URL for each 4 MiB.
  So digests still come from a coordinator and bytes from a gateway, and the client takes neither on the other's word.
- **A URL names exactly its parts.** The earlier bundle URL opened every small segment of its table.
- **A sparse answer is read by whole segments,** against each segment's own digest. Blosc's frames state their sizes, so no index leaves the ledger. For 190,000 tiles of one pair each, the index would be as large as the answer.
  The listings' counts of tiles must add up to the table's, so a segment that the ledger lacks is still not taken for empty.
- **What a bundle does not bring** within half a second is asked for alone, by the documented URL. That path already waited for repairs, signed again and reported damage.
- **The documented manifest** is read from the ledger 256 segments at a time, held as 36 bytes a tile, and streamed. The IDs are spliced in as stored.

Considered on paper, and not built:

| | why not |
| --- | --- |
| digests from the gateway, with the bytes | a gateway's faulty memory could then change both |
| one URL for the whole table | a share that is taken back would not stop a long download, and a leaked URL would open everything |
| a GIN index from tile to segment | a million more index entries for a large job's commits, to save the 30 to 50 ms that scanning takes |
| fetching the IDs in the background at once | parsing two million holds the interpreter's lock while the first block is wanted. Now `Job.delete` fetches them first |

## Each change by itself

Unless it says otherwise, on a busy 32-core machine, so single runs.

| change | before | after |
| --- | --- | --- |
| bundles, and socket reads of 1 MiB in place of httpx's 64 kB: fetching 368 MB (not timed apart) | about 1.9 s | 0.85 |
| a bundle joined once, and not encoded as MessagePack | 0.85 s | 0.75 |
| a .kin0 of two million pairs formatted in C, CPU; the same bytes | 3.16 s | 0.66 |
| a BCF's usual records outlined in C: 500 x 60,000 on two cores | 0.71 s | 0.25 |
| downloads by `http.client`, in place of httpx's transport and those larger reads: 370 MB from a stand-in, on two cores | 1.0 s | 0.3 to 0.5 |
| the command's start, CPU: models built on use, Rich and numcodecs imported late, and the system's certificates read only for TLS | 0.45 s (9484253) | 0.33 |

Importing numpy, Typer, httpx and pydantic alone took 0.21 s in that last run.

## Every way out, beside its floor

`benchmarks/reading_back.py` on a quiet 32-core machine with AVX2, six workers, 60,000 markers. 76497ef and the new code ran alternately, three times each, **before downloads went by `http.client`**.
Seconds: median (worst). A command's seconds include its start. The 16,000² table is 1 GB, and 368 MB as stored.

| from a done job | 76497ef, 16,000² | new, 16,000² | its floor | new, 2,000² |
| --- | --- | --- | --- | --- |
| the command, to a .npy | 3.27 (3.47) | 1.88 (2.28) | 0.27: the disk | 0.56 |
| the same for A·Aᵀ | 3.49 (3.54) | 1.74 (1.91) | 0.27 | 0.53 |
| to a .zarr | 3.11 (3.28) | 1.83 (2.04) | 0.2: loopback | 0.56 |
| to a .grm.bin with its .N.bin | 6.53 (6.63) | 3.74 (3.93) | 0.27 or more | 0.65 |
| all pairs of an eighth of the samples, to a .kin0 | 3.43 (3.55) | 1.51 (1.58) | | 0.51 |
| Python, `table[:]` | 2.81 (2.82) | 1.34 (1.37) | 0.3 to 0.4: fresh memory | 0.12 |
| plain HTTP, hashed and not expanded | 0.99 (1.06) | 0.51 (0.54) | 0.2: loopback | 0.07 |
| `kinmul status`, which is little but the start | 0.49 (0.50) | 0.42 (0.43) | | 0.43 |
| two bed files to a .npy, with all other changes of that day | 12.4 (14.4) | 8.5 (9.1) | | 1.75 |

The row of plain HTTP showed the worst gap: eight threads of `urllib` beat the client, so the limit was httpx and not the gateway.
After that change, in one run: .npy 1.34, A·Aᵀ 1.33, .zarr 1.37, `table[:]` 1.07, plain HTTP 0.44, .kin0 1.69, and files to a .npy 9.5. The .grm.bin took 4.40, so its limit lies elsewhere, and it is now the worst gap.

`benchmarks/huge_tables.py`, on the busy machine just after bundles were built, medians of five. The tiles are archived, in a ledger that was filled directly. 76497ef was not run, and refuses so many tiles.

| | 200,000²: 19,306 tiles | 2,000,000²: 1.9 million tiles in 31,792 segments | aim |
| --- | --- | --- | --- |
| a first block | 0.034 (0.041) | 0.086 (0.111) | 0.1 |
| all of 190,000 pairs, 5 and 9 MB | 0.10 (0.11) | 0.79 (1.11) | 0.5 |
| the same to a .kin0, before it was formatted in C | 0.85 | 5.2 | |
| the sample IDs | 0.22 | 1.8 | |
| the whole manifest by HTTP | 0.29 | 4.8 | |

`benchmarks/formats.py` on the busy machine, one run, before BCF's change. Wall seconds, and then those of one core for reading or inflating the file.

| x 60,000 | .bed | .pgen | .vcf.gz | .bcf | .npy | array |
| --- | --- | --- | --- | --- | --- | --- |
| 500 | 0.09 / 0.002 | 0.34 / 0.001 | 0.15 / 0.09 | 0.52 / 0.07 | 0.03 / 0.004 | 0.02 / 0.005 |
| 16,000 | 0.20 / 0.035 | 0.62 / 0.03 | 1.06 / 3.2 | 1.56 / 2.2 | 0.20 / 0.14 | 0.06 / 0.13 |

The README's example took 0.92 to 1.01 s at a load of about 15, and 1.2 to 1.7 s at 30.
On the quiet machine, in one run, a bed of 30,000 x 60,000 with 1% missing gave its related pairs in 9.3 s, and plink2 the same in 65.1: seven times, where ten is the aim.
The job was accepted at 3.3 s and done at 9.1. The race from a vcf.gz was not run to its end.

## What is left

- **A gateway is one process,** and served 0.7 GB/s of stored tiles. On the busy machine its loop spent 41% in Python, 28% in the kernel and 21% copying.
- **Through a proxy,** downloads still use httpx's own transport.
- **A table whose band of rows exceeds 256 MB,** or an A·Aᵀ of over 768 MB stored, is still written tile by tile through the page cache.
- **A .pgen or .vcz pays 0.15 s or more** for the process that keeps its parser apart.

## Wrong guesses

- We expected the ledger query for each tile to matter. The client's own reads of 64 kB, on 16 threads that queue for the interpreter, cost far more.
- We then took the gateway for the limit, since it used as much CPU as the client, and patched httpx's read size. Timing plain `urllib` beside the client showed the mistake.
- Empty tiles of earlier versions have 20 bytes, and have none once they are computed again. A listing that went by size failed in the upgrade test, in the midst of a repair. It now goes by digest.
- Formatting floats by one multiplication is exact only away from ties. Within 10⁻⁴ of one, `snprintf` decides.
