# N332: Filesets that plink2 reads are refused for a wrong cause

Status: fixed. Found by a testing model.

**How it showed.** What `--make-bpgen` and `--make-bed vzs` write was refused for a lost file. So were a `.bim` with a heading, a further column or positions of `100.0`, a `.pvar` with a blank line, and a `.psam` with a space in a phenotype. A chromosome of `23.0` was taken for an autosome.

**Cause.** The `.bim` and the `.pvar` had a reader each, and neither knew all the forms that plink2 takes for both.

**Fix.** One reader serves both, compressed or not.

**Cost.** None known.

**Test.** `tests/genotypes/test_as_tools_write.py`, which fails without the fix.
