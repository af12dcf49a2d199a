# N87: IDs in a `.fam` are cut at Unicode spaces

Status: fixed. Found by a testing model.

**How it showed.** With a no-break space after the `P` of every IID, everybody was `P` in the `.kin0`, and `verify` agreed. plink2 keeps such IDs whole.

**Cause.** `str.split` cuts at all of Unicode's spaces, and a `.fam` may have further columns.

**Fix.** The lines of `.fam`, `.psam` and `.bim` files, and of `--keep` and `--extract` lists, are cut only at ASCII white space.

**Cost.** A no-break space at the end of an ID in a list is now part of that ID.

**Test.** `test_only_ascii_spaces_divide_the_fields_of_a_line` in `tests/genotypes/test_misread_inputs.py`.
