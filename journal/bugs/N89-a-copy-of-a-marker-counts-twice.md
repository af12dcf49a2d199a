# N89: A marker's copy counts twice unless it is written the same way

Status: fixed. Found by a testing model.

**How it showed.** A file with each of 10 markers twice gave kinship over 20 markers if the copies had their alleles swapped, flipped or in lower case, or `chr1` for `1`.

**Cause.** Within one file the labels were compared as they were written. Only between files were they normalised.

**Fix.** They are normalised within a file too. Alleles of unequal length are not swapped or flipped, with or without a name: A/AT and AT/A are an insertion and a deletion, which may share an rs number. So a swapped copy of an indel, alone in its file, still cannot be told from a second variant.

**Cost.** Only markers that share a name and a position are normalised. The time was not measured.

**Test.** `test_a_copy_of_a_marker_is_refused_however_it_is_written` in `tests/genotypes/test_misread_inputs.py`, and `test_two_variants_at_one_position_are_no_copy` for what must still pass.
