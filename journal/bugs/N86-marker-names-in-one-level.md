# N86: Rows with markers' names in one level are taken for samples

Status: fixed. Found by a testing model.

**How it showed.** Six markers by four people gave a 6 x 6 table if the rows' index was (ID, ALT) or (CHROM, ID), if N52's frame was wrapped in a DataArray, or if a DataArray had `chrom` and `pos` along its rows.

**Cause.** Only the joined levels, such as `rs1:A`, were compared with markers' names. A DataArray's levels and its coordinates of place were not looked at.

**Fix.** Each level is compared by itself, and so are a DataArray's other coordinates if the axis has no IDs. Names such as `rs1:A:G` count too. A DataArray's levels name its axis, as a DataFrame's do. An axis that has both a chromosome and a position holds markers.

**Cost.** Samples whose IIDs look like rs numbers need an axis or a level that is called `sample` or `IID`, as they already did in a plain index.

**Test.** `test_rows_with_marker_names_in_any_level_are_not_samples` and `test_rows_with_the_coordinates_of_markers_are_not_samples` in `tests/genotypes/test_misread_inputs.py`.
