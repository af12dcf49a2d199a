# Views

## The problem

Each filter or alignment of a stored cohort stored a copy of it. Looking one VCF up in 20,000 people stored another 286 MB, and so did the next VCF, which lacked other markers. A copy of a million
people is 44 GB. [The first design](filters-on-stored-cohorts.md) had rejected views, since they have no content hash and the check would rest on the code that selects.

## The options

Only the last two were built.

| | passes over the parent before the job | hash | verdict |
| --- | --- | --- | --- |
| a view named by its recipe | none | not that of the filtered files | reuse, `verify` and the promise of equal hashes would all need exceptions |
| a mask of markers in the kernel | none | the same fault | every form of the kernel and of the check needs it, and it cannot drop samples or reorder |
| **a copy's index without its chunks** | two, by two machines | the filtered files' | chosen for filters |
| **the small side carries the choice** | none | the panel's own | chosen for [lookups](lookups-in-a-resident-panel.md) |

Two passes cost about as much as multiplying by 500 samples. That is nothing beside all pairs, and too much for one person. So there are two mechanisms, and neither needs an exception in the other's place.

## How it works

A view is derived as a copy is, and two machines agree on each digest. Nobody stores the chunks. The store gets the index and the choice. A worker that lacks a chunk makes it from the parent's and
holds it against the index, so a fault there cannot reach a product or a check. It keeps such a chunk only in memory.

- **A digest must open nothing.** Workers' caches go by digests, so an index that a user wrote could name a stranger's chunk. A view is completed only with digests that workers derived for that upload.
  Its choice need not be trusted: a false one fails the job.
- **The parent must stay.** A job on a view pins it. So does a view that is still ready, since a colleague may delete the parent while a submission holds the view's row.
- **Naming, sharing or appending** stores the chunks under the same ID. Refusing would have been less code, but renaming a filter's outcome was documented.
  The first version did not list the stored chunks afterwards, and its backups left out a copied view's choice, which earlier jobs still need. Reading the code found both.
- **A view of a view** is made as a copy, so nothing is recursive.

## Each change by itself

| | before | after | floor |
| --- | --- | --- | --- |
| taking 90% of 175,000 markers, GB/s of one core: two transposes against `pext` | 0.21 | 1.7 | 9.5, a read |
| writes and reads of the store for each chunk of a copy | 2 and 1 | 1 and 0 | 1 and 0 |
| calls to workers for each chunk | 4 | 2 | |

A derived chunk used to be staged and then confirmed like an upload's. Now its two makers also count it, and the second stores it under its digest. Staging had bounded what a user could store by deriving one
chunk again and again. So an upload that cannot pay for changed chunks is now dropped.

## Left

A view is made 64 chunks at a time, by any workers, and not by those that hold the parent. It has a copy of its parent's labels. AMD's processors before Zen 3 have a slow `pext`, and were not tried.
