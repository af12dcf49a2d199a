# Merging two cohorts

PC-Relate told users to "merge them", and nothing did. The workaround was an upload, an append, and two filters in the right order. It also needed the second cohort's files,
because a stored cohort's genotypes never leave the service.

## What was considered

| design | why not |
| --- | --- |
| Filter A to the shared markers, and append B as a batch that workers derive | One row of the ledger would have both a `parent` and a `base`. Deleting the parent takes nameless children with it, and an earlier version is nameless. The batch's seam is also sent to the client, which would hand out rows of a colleague's cohort |
| One upload with two parents, and a choice of rows and columns for each | One pass fewer, but every request and receipt would need two choices. The parent would also be the original. `earlier.py` takes a child with as many samples as its parent for the whole parent, so a merge that happened to have that many could have adopted the pairs of somebody who was left out |
| For two files, upload their rows as one | The quickest for files, but a second mechanism |
| **Store each side as a job on both would, and stack the two** | chosen |

The chosen design reuses `read_inputs`, so absent sites, alignment and pooled filters are those of `kinship A B`. What is new in the service is one optional field: `/derive` may number the rows of two cohorts in turn.
Two machines agree on each chunk, and the receipt has both cohorts' digests. The parent always has fewer samples than the merge.

The cost is a second pass. Files are uploaded, copied, and then deleted, so for a moment they count twice against the quota. This is not the main job, and was not tuned.

## Limits

- The ledger knows one `borrowed_from` for a cohort, and erases it when that share ends. So two cohorts of colleagues cannot be merged, even if one colleague owns both.
- The merged cohort has A's marker labels. If PLINK 1 wrote an allele as 0 because nobody in A has it, it stays unknown, as after an append.
- A part with more than 70 steps is recorded as one step that says so. `verify` then needs the merged genotypes as one file.
