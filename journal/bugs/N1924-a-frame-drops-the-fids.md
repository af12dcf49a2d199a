# N1924: A matrix's frame and a table's xarray view drop the FIDs

Status: fixed. Found by a testing model.

**How it showed.** Sixty people who were numbered within their families had three different labels in `to_pandas`.

**Fix.** If an IID repeats, a matrix's frame is labelled by FID and IID. Otherwise it keeps the IIDs alone, so that `frame.loc["a", "b"]` still works, and `families=True` asks for both. A table's xarray view, also of a saved `.zarr`, has the coordinates `row_fid` and `column_fid`. The frames of pairs and of components had their FIDs already.

**Test.** `test_frames_tell_apart_samples_that_are_numbered_within_families`.
