# N245: `--align` takes a reference base for a deletion that a `.bim` lists the other way round

Status: fixed. Found by a testing model.

**How it showed.** One `.bim` had `0 A` at a site where everybody has the reference base. The other had the deletion AT>A as `AT A`, as PLINK 1 writes it if the deletion is the commoner allele. They were matched, and 72 of 144 entries were wrong.

**Cause.** N217 took an allele that is not counted for the reference. That holds in a VCF, but not in a `.bim`, and a marker does not record its format.

**Fix.** An indel is ambiguous against any site of which only one allele is known.

**Cost.** A site without ALT is also dropped, and counted, against a true insertion.

**Test.** `test_only_what_can_be_told_is_matched` in `tests/genotypes/test_alignment.py` has one more case. Its case `./A` against `AT/A` expected a match, which is wrong if the second is a `.bim`'s deletion, and now expects the drop.
