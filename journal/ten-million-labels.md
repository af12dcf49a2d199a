# Sample IDs lie in blocks

**The problem.** A cohort's IDs were one compressed JSON value in its row of the ledger. It came in one request and was written in one call, so it stopped at about five million IDs.
Every lookup fetched it to open the panel, again to accept the job, and again to write a few lines. One person against 200,000 spent 0.26 s on that last step alone.
The floor for a lookup is a round trip and the IDs of its pairs.

| option | verdict |
| --- | --- |
| raise the limits | 260 MB of JSON in one request, and over a gigabyte of strings for each lookup |
| one value, read by `substring` | reads are bounded, but the write is 100 MB within a call's 5 s |
| objects in the store | IDs outlive their genotypes while a result names them. The collector, erasure, the scrub and backups would each need a second kind of object, and reading a done job would wait for the store again |
| a route that names the IDs of given rows | simplest for the reader, but it would rest on one coordinator's word, and today IDs are checked against a digest |
| **rows of 512 IDs in the ledger** | chosen. One trigger drops them with the other labels, and backups take every table anyway |

**Each block checks itself.** It begins with a hash of its bytes, its number and the digest of all the IDs, made by the uploader. We first meant to keep a list of the blocks' hashes, but that is 300 kB to fetch
before the first ID, and needs a new kind of digest. Now the digest is what it always was. The price is that an append seals all blocks anew, and each version keeps its own.

**An index finds namesakes.** The review says when one ID is two people, so it must know which newcomers' IDs are in the register. As many blocks again hold four bytes a sample: the number of its block,
and 16 bits of its hash. The service cannot check the index or the digest without reading everything, and does not. A false index could only hide a namesake among its own uploader's IDs.
We first scanned whenever the newcomers were over half as many as the blocks. That made 1,000 against a million take 0.66 s to write, three times as long as against ten million.

Up to 65,536 samples nothing has changed, nor for IDs that come in a completion's body, nor for stored cohorts. `labels` and `manifest` still give whole lists, streamed from the blocks.

## What it gained

`benchmarks.million N --markers 1024 --runs 0 --lookups 1`, with six one-core workers on a busy machine. IDs have ten characters in no order, and the FID repeats them.

| | 1,000,000 | 10,000,000 |
| --- | --- | --- |
| in the ledger, with the index | 10.5 MB | |
| packing and sending them, before the first chunk | 2.6 s | 23 s |
| one person: opening the register and uploading; accepting; writing the .kin0 | 0.12; 0.04; 0.03 s | 0.14 to 0.28; 0.04; 0.05 s |
| 1,000 people: the same | 0.13; 0.04; see above | 0.28 to 0.31; 0.05; 0.15 to 0.22 s |
| peak of the coordinator, and of its process for labels | 149 and 83 MB | 154 and 83 MB |
| a client that looks 40 people up; `/pairs`; `/text` | | 142 MB; 0.16 s; 0.08 s |
| all IDs as one JSON answer, of 260 MB | | 5 to 7 s |
| a .bed with IDs of 17 characters and herds: CPU to open and to pack; peak | 1.1 and 1.2 s; 404 MB | 11 and 16 s; 2,266 MB |

Appending 1,000 to ten million took 54 s, and the coordinator and its process for labels then had peaks of 540 and 570 MB. The client's wait for a completion had allowed only for the batch, so we think that it asked again, and the join
ran several times. It now allows for the base. That was not timed again.

## Markers

With the IDs gone, one person against 175,000 markers still took 1.8 s to submit. CPU of the client, without a service:

| change | step | before | after |
| --- | --- | --- | --- |
| columns by `itemgetter`. `zip(*markers)` made 175,000 iterators, which Python searched for cycles | the upload's labels | 0.40, 0.54 s | 0.20, 0.17 |
| a panel's markers are not fetched if the file's have their digest | opening both | 0.39, 0.43 s | 0.23, 0.22, and 5.6 MB less to download |

## Left

- Whoever uploads a file holds all its IDs as strings, at about 200 bytes a sample. So does whoever filters a stored cohort's samples, or saves a dense table.
- The newcomer's markers are still sent and stored, though they are the panel's.
- The sexes stay in one string, of a byte a sample.
- Cohorts that were stored before keep their single value until they are appended to or filtered.
