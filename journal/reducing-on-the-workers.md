# Reducing on the workers, and keeping sparse answers small

Kinship was already reduced on the workers, but as a special case in six files. A third kind of answer would have been a third special case.
`table.above` downloaded the whole table, and a sparse job reserved the room of a dense one: 40 GB for 100,000 samples.

## Who reduces

A tile carries all of the job's products for its rows and columns. Its maker reduces it and syncs only the result. The checker tests the products,
reduces them too, and passes the tile only if it gets the same bits. A disagreement is a failed check like any other: an auditor on a third
machine reduces once more and names the culprit. So the scheduler does not know that reducers exist, and the last wave's second checker and its
decoder cover them too. A reducing task of its own, after the check, was not built: it would add a step to every tile, and need its own spare.

The checker used to compress its own result and compare digests. Two versions of lz4 need not give the same bytes, so during an upgrade sound
workers could have been quarantined. Nor did anybody see the bytes that the maker had stored. Now those bytes travel with the products, and the
checker expands, compares and syncs them. An auditor reduces twice, so a reducer that does not repeat itself fails the job and blames nobody.

A plain table pays nothing for this. For 8,000 x 8,000 over 2,000 markers on six workers, medians of ten jobs in three alternating rounds on a
busy machine: 0.97, 0.92 and 0.90 CPU seconds before, and 0.96, 0.92 and 0.88 after; 0.51, 0.48 and 0.45 s until done before, and 0.48, 0.54 and 0.43 after.

`tests/reducers/test_same_bits.py` records each reducer's bits, and gets them also with numpy's optional instructions switched off. Only x86 was tried.

## What a sparse answer downloads

`python -m benchmarks.sparse_answers` has 100,000 samples with random IDs, 15,000 related pairs and 4,000 markers. A download is every byte that
reaches the client's sockets. In brackets is the ratio to the files that are written.

| answer | tiles | files | stored | downloaded |
| --- | --- | --- | --- | --- |
| relationship matrix from 0.125 | 2,211 | 4.27 MB | 1.72 MB (0.40) | 2.19 MB (0.51) |
| large entries of the table | 1,225 | 3.87 MB | 1.17 MB (0.30) | 1.70 MB (0.44) |
| kinship from 0.0884 | 1,225 | 0.97 MB | 0.35 MB (0.36) | 0.75 MB (0.78) |
| the same, on workers with 150 MB | 34,191 | 0.97 MB | 1.10 MB (1.13) | 1.57 MB (1.62) |

The last row stands in for 60,000 markers, where the planner cuts kinship into 19,306 tiles for 600 workers. The answer itself was never the problem:

- **Signed URLs.** Those 34,191 tiles took 28.2 MB and 84 s by URL, against 0.46 MB and 9.7 s in bundles of 128 that a coordinator reads from the
  store. That is an exception to the rule that no matrix bytes pass through a coordinator, so it is limited to tiles of 16 KiB. Keeping such tiles in the
  ledger was not tried: deletion, repair and backups would each have needed a second way.
- **Sample IDs.** We guessed that gzip would do. The third row was then still 2.14 MB (2.20), because the manifest had the same list four times,
  too far apart for gzip's window. A compact manifest has it once. The IDs are always downloaded, so an answer of only a few pairs is smaller than its download.

A sparse job now reserves 1,000 bytes a sample, and more with each commit. It fails when that passes the quota or the store's room, so a low
minimum is no way round either.

## Searching a stored table

Running a new job with the reducer `above` would have needed no new code. But it multiplies everything again, and needs cohorts that may have been deleted or
never shared with the reader. So two workers on different machines read each stored tile, from their disks or from the store, and the coordinator
passes on what both found. Wherever they differ, are late or find over 16,384 entries, the client downloads that tile, checks its hash and looks for
itself. That settles a disagreement without a third machine and works with no pool at all, but the culprit is only logged, not quarantined.

For 31,360 entries of a 30,000 x 30,000 table, the client received 0.2 MB instead of 553 MB, in 1.0 to 1.1 s instead of 2.2 to 2.6 s over loopback. The store serves
an archived tile twice for this, once to each worker.
