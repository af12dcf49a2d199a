# N170: Three sound inputs end in an error

Status: fixed. Found by a testing model.

**How it showed.** `keep=array["sample"]` was refused for a DataArray. An index with `pd.NA` ended in a `TypeError`. A ledger in a schema called `My Lab` could not be made.

**Cause.** The entries of a DataArray are DataArrays and no texts. `pd.NA` cannot be compared with a number. Migration 021 used the schema's name without quotes.

**Fix.** One for each. The migration does the same as before in every schema in which it could run.

**Cost.** None.

**Test.** `test_samples_can_be_kept_by_a_data_arrays_coordinate` and `test_a_missing_label_in_a_data_frame_is_no_raw_error` in `tests/genotypes/test_misread_inputs.py`, and `test_a_schema_whose_name_needs_quotes_holds_a_ledger` in `tests/ledger/test_own_postgresql.py`. Each failed without its fix.
