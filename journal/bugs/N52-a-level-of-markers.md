# N52: A DataFrame with rows of (marker, allele) is taken the wrong way round

Status: fixed. Found by a testing model.

**How it showed.** Six markers by four people, with the rows' levels named `snp` and `allele`, was uploaded as six samples by four markers.

**Cause.** The fix of N8 looked for a level that names samples, but not for one that names markers.

**Fix.** It looks for both.

**Cost.** None.

**Test.** `test_rows_with_a_level_of_markers_are_markers` in `tests/genotypes/test_doubtful_inputs.py`.
