# N331: Sound VCFs are called damaged

Status: fixed. Found by a testing model.

**How it showed.** A VCF was refused as damaged for a `##` line of free text, a GT that begins with its phase, `QD<2` in FILTER, `NA` in DP, a position of `100.0`, a blank line or a tab at the end of a line. plink2 reads most of these.

**Cause.** htslib parses every field, and each of its complaints was a refusal, since some look like the end of the file.

**Fix.** kinmul parses the eight fields that it uses, and passes over the rest. See [the decision](../reading-near-the-floor.md).

**Cost.** Damage within a field that is not used goes unnoticed in a file without checksums. It changes no call.

**Test.** `tests/genotypes/test_as_tools_write.py`, which fails without the fix.
