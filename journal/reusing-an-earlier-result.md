# Reusing an earlier result

## The problem

After a batch of 2.5%, 4.8% of a cohort's pairs are new. Reuse went by the hash of whole cohorts, so a job on the grown cohort computed all of them again. The floor is 5.1% of the first job's multiplying, and one reading of every row.

## Keep the tile shape, and adopt the tiles

The job keeps the earlier plan's tile shape. Tiles are cut from the first sample on, so every earlier tile that has no padding is a tile of the new table, with the same bytes under another number.
The job's owner copies their rows in the ledger before it deals any task, and the scheduler sees a job that was taken over at 95%. Readers, the manifest and the archive see an ordinary table.

| considered | why not |
| --- | --- |
| a table made of the products of pairs of batches | it computes exactly the new pairs. But the documented manifest has one regular grid, a dense tile is a Zarr chunk, and a thousand batches would make a read touch a thousand slivers |
| copying the old segments under the new prefix | no sharing, so nothing to collect wrongly. But a dense table of 200,000 people is 52 GB, or 150 s of the store, for 2 s of new work |
| adopting when the job is accepted | 50,000 rows in the accepting transaction, and the earlier result would have to be pinned. Adopting at the claim needs no promise: whatever is gone by then is computed |

The price is the earlier table's ragged edge, which is computed again: up to one more band of tiles.

## Segments that are only partly old

A sparse answer is read by whole segments, so a segment with one ragged tile cannot be adopted as it is. Its index has each tile's size and digest, though, and a segment may begin anywhere in an object. So each of its
old tiles becomes a segment of its own, and no byte is read. The same is done if the code has other p and q, since a lost segment is made again by one task at one point.
Such a segment has no hash of its entries, like those of the first version. That hash only lets a repair notice a bug in kinmul itself.

## The first missing calls

Kinship over missing calls lists the calls of duplicates and of poorly called samples after a tile's pairs, and adopted tiles lack those lists. But their samples have all their calls: none is poorly called, and
neither of two duplicates is the worse. A duplicate of a newcomer is listed in the newcomer's tile. So the pairs, the notes and the unrelated set are the same. A repair would add the lists, so such segments get no hash of their entries either.
That argument fails for a result of 9484253 over missing calls, which has no lists either, and so is not adopted (N500).

## Whose bytes

An adopted segment names the prefix that has its object, and `loans` has a row for each such prefix of a table. A prefix that is on loan gets no tombstone, and gets one when its last borrower is collected.
A loan is made while the lending job's row is held and not deleted, so the collector sees the loan before the deletion. A table that borrows from a borrower names the first prefix directly.

Each table counts in full against the quota and the store's room. That counts shared bytes twice while both results exist, but a repair can always write its segment, and deleting one result changes nothing about the other.
A prefix on loan keeps its ragged edge too. Those pairs are all in the later table, so nothing stays that a user has deleted everywhere.

Only the user's own results are searched, by the hashes of their inputs, as for whole tables.

## Filtered cohorts

Kinship leaves out X, so a real job is seldom on the grown cohort itself, but on a view of it, which has no versions. Its earlier selves are the user's views of the parent's earlier versions. One counts if the new view's index
begins with its full chunks, and only tiles inside those chunks are adopted. So equal genotypes are proved by digests, and no filter need be understood. A filter by frequency usually chooses other markers after a batch, and then nothing is adopted.

The new view must also have the samples of the old last chunk. Otherwise the ragged edge on loan would keep the pairs of somebody who has withdrawn.

## Only the new pairs

`--new` uses the same path: its tiles without a newcomer are entered as empty, and the reducer drops the old pairs of the others. It needs no earlier result, and its tile shape is chosen for the strip that is left.

## What it gains

`python -m benchmarks.growing N --markers M`, on one busy machine with six workers, one run each. The CPU is that of the job's tasks, from its report. Without adoption the share would be 105%.

| cohort | tile | columns computed, for a batch of 2.5% | floor for those | tasks' CPU, of the first job's |
| --- | --- | --- | --- | --- |
| 20,000 x 20,000 | 1,024 | 1,044, in two bands | 10.4% | 2.7 of 13.9 s: **19.4%** |
| 30,000 x 30,000 | 1,024 | 1,054, in two bands | 7.1% | 5.4 of 44.3 s: 12.2% |
| its second batch | | 780, in one | 5.4% | 4.2 s: 9.5% |
| 40,000 x 20,000 | 1,280 | 1,320, in two bands | 6.7% | 6.1 of 52.8 s: 11.7% |

The aim of 15% is missed at 20,000. There the old ragged edge is as wide as the batch, and the second band has 20 columns but reads every row again. Cutting old sparse tiles anew would avoid both. It needs two machines to agree on the
new bytes, and would save a second of CPU, so it was not built. At a million people the planner forecasts 5%, which has not been run.

Adopting a million people's 476,776 tiles, in 59,721 made-up segments, took 5.2 s with a real ledger at a load of 80, and 2 s of the coordinator's CPU. The workers wait for that, against about 8 s of new work on 1,000 cores.
It is the next thing to shorten: the new tiles could be dealt first.

The first rule adopted only if the forecast *time* was lower. For small jobs that is nearly all fixed cost, so the choice changed with the workers' measured rate, and a test failed on a busy machine. It now adopts whenever that is less work.
