# N333: VCF Zarr from bio2zarr is refused without a remedy

Status: fixed. Found by a testing model.

**How it showed.** bio2zarr stores no chunk that has only 0/0 calls. The refusal named a setting of Zarr that bio2zarr does not offer.

**Cause.** Nothing tells such a chunk from a lost one.

**Fix.** The refusal names `--allow-absent-chunks`, which reads them as 0/0.

**Cost.** The user must vouch for the folder.

**Test.** `tests/genotypes/test_as_tools_write.py`, which fails without the fix.
