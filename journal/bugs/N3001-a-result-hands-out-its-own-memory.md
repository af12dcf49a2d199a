# N3001: A result hands out its own memory

Status: fixed. Found by a testing model.

**How it showed.** A function given to `each_block` changed its block in place. The mirrored blocks of A·Aᵀ then arrived changed, and so did later slices and `to_numpy()`, without a warning.

**Cause.** `TiledMatrix._visit` passed writable views of one tile to each of its places, and kept the same tile for later reads.
The same mistake was in a PCA's `scores`, `loadings`, `eigenvalues`, `residuals` and `call_rates`, where turning a component's sign changed what `save` wrote. It was also in `undefined_entries()`, and in the lists of IDs, where `table.row_samples.sort()` changed the saved labels.

**Fix.** Blocks and a PCA's arrays are read-only. A copy for each use would have made `pca.scores[:, 0] *= -1` do nothing, without a word. `undefined_entries()` returns a copy. The lists of IDs are copies that are made once, since a loop may index them a million times.

**Tests.** `test_changing_a_block_or_a_slice_changes_no_other_read` and `test_sorting_the_ids_that_were_handed_out_changes_no_saved_label` in `tests/client/test_drafts.py`, and a line each in `tests/steps/test_job.py` and `tests/cli/test_undefined_entries.py`.
