# N94: A DataArray's marker names are dropped under some coordinates

Status: fixed. Found by a testing model.

**How it showed.** Two DataArrays had the same markers in different orders, under a coordinate `rsid`, `marker` or `snp_id`, with names like `AX-11086525` and no positions. They were paired column by column.

**Cause.** Since [N92](N92-a-data-arrays-markers-are-thrown-away.md), such a coordinate is used only if most of its values look like rs numbers.

**Fix.** Unless the dimension's own index has names, any coordinate that is called like markers names them. Failing that, one whose values look like markers' names does, and failing that, one of texts that all differ, such as `ID` or `probeset`. These go before numbers in the index, which a selection leaves behind. A coordinate that is called like markers or samples also tells which way round the array is, if it holds IDs.

**Cost.** An array with such a coordinate is now refused if the other input has other names.

**Test.** `test_data_arrays_markers_are_paired_by_their_names_whatever_the_coordinate_is_called` and the test after it, in `tests/genotypes/test_misread_inputs.py`. All 13 cases failed without the fix.
