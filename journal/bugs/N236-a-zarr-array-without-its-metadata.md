# N236: A Zarr array that has lost its metadata is passed over

Status: fixed. Found by a testing model.

**How it showed.** A `call_DS` folder had lost its metadata file, and the rounded genotypes were read without `--hard-calls`. A mask or the markers' IDs were left out likewise (P21).

**Cause.** These arrays are optional, and Zarr sees none where the metadata is missing.

**Fix.** Such a folder is refused if it still holds a file. The loss of a whole folder cannot be seen.

**Cost.** None.

**Test.** `test_a_zarr_array_that_has_lost_its_metadata_is_not_passed_over` in `tests/genotypes/test_doubtful_inputs.py`, which fails without the fix.
