# N2064: A paragraph says "1 principal components", and `verify` calls a missing `.kin0` an unreadable table

Status: fixed. Found by a testing model.

**How it showed.** With one component, the paragraphs of PC-Relate, PCA and a projection used the plural. A projection's did not say where its loadings are described. `verify` of a `.kin0` that did not exist spoke of `.npy` and `.zarr`. No number was wrong.

**Cause.** The sentences had one form, and `verify` took any file without headings for a table.

**Fix.** Each case has its own sentence. `--all-chromosomes` still has none, since no plan or step records it. The paragraph shows it only by not saying that the autosomes were kept.

**Test.** `tests/coordinator/test_methods.py` and `tests/client/test_absent_result.py`.
