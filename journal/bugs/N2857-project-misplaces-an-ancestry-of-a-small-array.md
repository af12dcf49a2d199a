# N2857: `project` misplaces an ancestry that trained on a small array

Status: fixed. Found by a testing model.

**How it showed.** The second of two populations trained with 6,000 of 20,000 markers. New, fully typed people of it looked 38% admixed, with no note.

**Cause.** A marker's training calls were counted without asking whose they are. A marker that one ancestry lacks has no slope, and still counted in each mean.

**Fix.** Such a marker gets no loading, and the projections are centred as the components are. The same loadings serve `pca --train` and PC-Relate's `--pcs N`. See [Arrays that differ](../arrays-that-differ.md).

**Cost.** With missing calls, two more steps for each strong component. It needs protocol 21, and no earlier PCA with missing calls is reused.

**Test.** `tests/steps/test_arrays.py`, and `test_verify_passes_the_loadings_of_arrays_that_differ_by_ancestry`.
