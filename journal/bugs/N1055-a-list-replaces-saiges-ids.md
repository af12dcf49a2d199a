# N1055: A list can replace a part of SAIGE's matrix, or of saved components

Status: fixed. Found by a reviewing model.

**How it showed.** The guard of `--out` and `--unrelated` let an existing `.grm.mtx.sampleIDs.txt`, `.pcs` or `.loadings` pass, though it refused a `.grm.id`.

**Cause.** Its list of other results' parts was older than those files.

**Fix.** It has them all.

**Test.** `tests/pc_relate/test_files.py`.
