# Filters on stored cohorts

## The problem

A stored cohort could only be used whole. `--keep`, `--extract` and `--align` were refused for it, so whoever wanted a subset of a colleague's
panel needed the colleague's files. There was no `--maf` or `--geno` at all.

## The options

None of the others was built, so the reasons are arguments and not measurements.

| option | why not |
| --- | --- |
| Download, filter and upload again | Up to 3 GB each way, and a colleague's genotypes would land on a laptop. |
| A view: every task selects rows and columns as it loads them | It stores nothing, but the product, the check and the repair would all rest on one more piece of shared code, and each job would pay for it again. A view has no content hash, so results could not be reused or verified against files. |
| The coordinator applies the filters to the labels | The filters and their refusals would be written twice, or run in two places, and aligning a file with a stored cohort needs both sides' labels in one place anyway. |
| A kind of job, with leases and a plan | It would outlive its client, but needs the scheduler for a few seconds of copying. |
| **The client chooses, workers copy, and it is stored as an upload** | Chosen. |

A stored cohort opens as a `Source` that has labels and counts, and cannot be read. Every filter works on it unchanged, and only composes a list of rows, columns and swaps. Workers make
the chunks and put them where an upload's would be. So quotas, confirmation, collection and backups needed no new code, and the derived cohort has the hash that the filtered files have.

The price is a full copy for each distinct choice, even if the filters drop nothing, since the provenance must say that they were applied. And the filtering stops if its client does.

## Wrong genotypes

Freivalds' test checks a product against the cohort, so it cannot notice a wrong cohort. Each count and chunk is therefore made on two machines, one after the other. The second is told the
first one's digest, and stages the chunk only if its own is the same. The completion then checks the staged bytes against that digest, as for any upload. In a dispute, more workers are asked until two machines agree.
A bug that all workers share is not caught here. The tests compare with plain numpy, and with plink2's choice of markers, also on the threshold.

## Whose data it is

A copy would have been a way to keep a colleague's genotypes after the share had ended, or to pass them on. So it records the original (`borrowed_from`), cannot be shared, is hidden together
with the original, and is collected after it. Three other ways round were closed too: naming the copy as an upload's `earlier` cohort, deriving again from the copy, and sharing a result of the copy.
This stops accidents, not theft: a product with an identity matrix still gives the genotypes.

Copies that a filter leaves behind have no name, and whoever deletes a cohort means those too, so they go with it. A named copy of one's own cohort stays, since deleting the raw cohort to make room is a fair thing to do.

## Two cohorts and --maf

Filtering each by itself would leave them different markers. Keeping those that pass in both would let a lookup of five samples drop most of a panel. So both are counted together, which is what plink2 does after merging.

## Measured

10,000 x 60,000 with `--maf 0.2`, on four workers and two coordinators that shared eight cores of a very busy machine. One run each, and every run gave the hash of the filtered files.

| fault during the filtering | seconds |
| --- | --- |
| none | 4.3 |
| a worker frozen, early or late | 7.0, 5.1 |
| a worker killed | 3.7 |
| one coordinator frozen, or the other | 12.0, 7.3 |
| a coordinator killed | 5.2 |

Counting took 1.1 s of that. Filtering the file and uploading it over loopback took 2.4 s, so the service's route is not the quicker one on a single machine.
On the 379 real samples of BOLT-LMM's example, `--keep`, `--geno` and `--maf` left 38,277 of 54,051 markers, as in plink2, and the same .kin0 file by both routes.

## What went wrong

- The list of cohorts had a query of its own, and showed a withdrawn copy until it was collected. The test of backups found that.
- The longer condition for visibility made PostgreSQL read every ready cohort to accept a job (3,549 rows in the test of a long history). That query now finds its two cohorts first.
