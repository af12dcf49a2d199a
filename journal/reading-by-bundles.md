# Reading a done table by bundles

## The problem

Before its first block, the client fetched a manifest of every tile and every sample ID. For two million samples that is 140 MB of digests. It then had URLs
signed, and made one request for each tile, each with a query of the ledger in the gateway.

We had been told that 13 s of a file-to-file run followed the job. On the quiet machine it was 3.5 to 3.9 s; the 13 were probably a crowded host. Of those, 2.6 s were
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
| the command's start, CPU: models built on use, Rich and numcodecs imported late, and the system's certificates read only for TLS | 0.45 s (9484253) | 0.33 |

Importing numpy, Typer, httpx and pydantic alone took 0.21 s in that last run.

FIGURES

## What is left

- **One gateway process carries about 0.5 GB/s of stored tiles,** which is 1.4 GB/s of table. Its loop spends 41% in Python, 28% in the kernel and 21% copying. Several processes on one port were not built.
- **A table whose band of rows exceeds 256 MB,** or an A·Aᵀ of over 768 MB stored, is still written tile by tile through the page cache.
- **A .pgen or .vcz pays 0.15 s or more** for the process that keeps its parser apart.

## Wrong guesses

- We expected the ledger query for each tile to matter. The client's own reads of 64 kB, on 16 threads that queue for the interpreter, cost far more.
- Empty tiles of earlier versions have 20 bytes, and have none once they are computed again. A listing that went by size failed in the upgrade test, in the midst of a repair. It now goes by digest.
- Formatting floats by one multiplication is exact only away from ties. Within 10⁻⁴ of one, `snprintf` decides.
