# W12: `align=True` multiplies different variants if a DataArray has positions

Status: fixed. Found by a reviewing model.

**How it showed.** A person had a kinship of 0.381 with their own copy, when one input was a DataArray with positions.

**Cause.** Without alleles, markers were matched by position alone, although their names differed. sgkit's `variant_contig` was not read, so even the
chromosomes could differ.

**Fix.** Without alleles, the names must agree too. A marker that has no name, and either no alleles or no position, is dropped as ambiguous.
`variant_contig` is read if it holds names, or numbers into the attribute `contigs`. Bare numbers name no chromosome, and are still left aside.

**Cost.** A DataArray with positions but no names can no longer be aligned, and the refusal says why. Without `align`, it is still put into the
other's order if both have exactly the same positions.

**Test.** Three tests at the end of `tests/genotypes/test_frames.py`, on other names at the same position, on positions alone, and on sgkit's contigs.
