# N92: A DataArray's markers are recognised and then thrown away

Status: fixed. Found by a testing model.

**How it showed.** Two DataArrays had the same markers in different orders, under the coordinates `CHROM` and `POS`, or `chr` and `bp`, or `rsid`. They were paired column by column, and 32 of 36 entries were wrong.

**Cause.** Many spellings served to tell which axis holds the markers, but only a few to label them.

**Fix.** The same spellings now do both. Rows named like `chr1_123_A_G_b38` or `GSA-rs1`, which the same testing model found, now count as markers too.

**Cost.** Such arrays are now refused if their markers differ, and their X markers are left out of kinship.

**Test.** `test_a_data_arrays_markers_are_labelled_however_their_coordinates_are_spelt` in `tests/genotypes/test_misread_inputs.py`.
