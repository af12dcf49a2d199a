# Cohorts that grow

## The problem

A biobank grows by batches. The only way to add one was to upload everything again. That skipped sending the known chunks, but the client read and hashed them all, and workers
copied each under the new prefix: at a million people and 175,000 markers, 44 GB read twice and stored twice for a batch of 1.1 GB. The floor is an upload of the batch.

## A version is a cohort

An append makes a new row with a new ID, and the name moves to it. Changing the row in place would have been less code, but jobs, results, filtered copies, the audit log and the workers all take an ID to mean fixed genotypes.

Chunks are whole samples, cut from the first on. So a grown cohort has the old full chunks, and then the chunks of *the old last rows followed by the batch*. That second part is uploaded exactly as a
cohort of its own would be: gateways, counts, quotas and resuming did not change. Its completion joins the two indexes and the two lists of IDs. The hash is a fresh upload's by construction.

The client gets the old last rows (the *seam*, under 2 MB) from the service, and the coordinator tests that the first new chunk begins with them. Only the owner can append, and an owner could always get genotypes back, as a product with an identity matrix.

| considered | why not |
| --- | --- |
| upload the batch as a cohort, and have workers cut it anew | every byte is stored twice and read by two workers: about four uploads. Its one gain is that the loser of a race sends nothing again |
| chunks that end at each batch | no seam, but the hash would depend on the history, and every reader would need a table of chunk sizes |
| one prefix for all versions | a deleted batch could not be erased without deleting single keys, and a late DELETE of such a key could hit the same batch appended again |

## One mechanism for sharing

A prefix still belongs to one row and is deleted as a whole. A chunk lies under the first version in which it was full (`CohortFacts.stored_under`), and a version's facts list all its earlier ones.
Everything that asks "is this deleted cohort still needed?" asked the view `pinned_cohorts` already: the collector, quotas, the store's room and backups. That view now says: a deleted cohort is needed if a job reads it, or
if it is listed by a version that is ready or that a job reads. Nothing counts references, so no count can be wrong. The first form of the view followed each row's `base` recursively. It could not be asked about one row, so a pass of the collector read the whole backlog (39,890 rows in the test of that).

Why no race can collect a needed chunk:

- A version becomes ready only in a transaction that holds its base's row and finds it ready. A deletion waits for that lock. So any snapshot that shows the base deleted shows the new version too.
- A job is accepted only while it holds its cohort's row, as before. So any snapshot that shows a version deleted shows its jobs, and through them all its bases.
- An unfinished append needs nothing kept: if its base is deleted, it can never complete.

Each claim of a job sums the deleted cohorts that are still needed, which was cheap because they were few. A register that deletes yesterday's version each day would make them thousands. So the collector moves
those that only later versions need to the state `inherited`, and a trigger moves them back when their heir is deleted. That only saves work: an inherited row is never collected, and one that is moved back is judged by the view again.

## Two at once, and twice

An append completes only if its base is still the newest ready version, under the user's lock. The loser's upload is dropped, and its client begins again on the new version, since its chunks are cut differently there.
Every loss is another's win, so all end. One key has at most one upload that is not dropped, and a dropped one never completes, so no retry adds a batch twice. The client keeps the key in a file until it has the answer, so
running a killed command again does not either. It believes a finished upload under its key only if that has its own genotypes and IDs.

## What a name means

A name means the cohort, and an ID one version. Deleting by name deletes all versions that have no other name, since whoever deletes a cohort means the people to go. Deleting by ID deletes one version, which also undoes an append.

Shares pass on to the new version. Otherwise a colleague's script would lose the name at each batch, while the old version stayed open where no `unshare NAME` could reach it. Moving the shares instead would have erased colleagues' filtered copies.
Taking a share back ends it on all versions, and takes turns with appending.

With `--align` the cohort's markers cannot change, so a marker that the batch lacks is a missing call there, and needs `--missing pairwise`.

## What an append costs

`client.append` on one busy machine with six workers, against an upload of the batch alone. One run each.

| cohort | batch | append | upload of the batch |
| --- | --- | --- | --- |
| 5,000 x 175,000 | 125 | 0.71 s | 0.58 s |
| 5,000 x 175,000 | 1 | 0.55 s | 0.60 s |
| 1,000,000 x 256 | 25,000 | 2.7 s | 0.22 s |
| 1,000,000 x 256 | 1 | 2.3 and 2.6 s | 0.08 s |

No old genotype but the seam is touched. **The IDs still cost by the cohort:** each version has all of them, 11 MB a million, because their digest, each block's seal and their index all depend on the whole list.
Joining a million took 1.6 s of CPU in the runs above. Keeping the old blocks' compressed bytes, and finding repeats by the index's hashes, made that 1.1 s. I had expected 0.8: a third of what is left is expanding each block three times.
To cost only the batch, the IDs need a digest that can be continued and an index for each batch. That changes what every reader checks, and was not built.
