# N94: A DataArray's marker names are dropped under some coordinates

Status: open. Found by a tester.

**How it showed.** Two DataArrays had the same markers in different orders, under a coordinate `rsid`, `marker` or `snp_id`, with names like `AX-11086525` and no positions. They were paired column by column.

**Cause.** Since [N92](N92-a-data-arrays-markers-are-thrown-away.md), such a coordinate is used only if most of its values look like rs numbers.

**Fix.** It should be taken by its name. That was found too late to be tested with the whole suite.

**Test.** `tests/cases/data_array_marker_names_are_dropped.py`, which is expected to fail.

**For users.** Two DataArrays whose markers are in different orders can give a wrong table. Call the coordinate with their names `variant_id`, `snp` or `sid`.
