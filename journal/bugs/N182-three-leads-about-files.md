# N182: A stale Zarr index, unread column names, and plink2's plain matrix

Status: fixed. Found by a testing model.

**How it showed.** By the code, and then in the tests below. A VCF Zarr folder was read as far as its consolidated metadata knew it. Two tables of polars or Arrow were paired by position, whatever their columns were called. `grm -o x` would replace the `x.grm.id` of plink2's `x.grm`.

**Cause.** Zarr prefers the consolidated copy. Only pandas' and xarray's labels were read. The plain ending was missing from W13's list.

**Fix.** Each array's own metadata is read. A list of names in `columns` or `column_names` labels the markers. The prefix is refused.

**Cost.** None. The test uses a stand-in for those tables, and not the libraries.

**Test.** The last three tests in `tests/genotypes/test_unread_labels.py`.
