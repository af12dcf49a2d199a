# W4: `--align` takes a site without ALT for a swapped deletion

Status: fixed. Found by a reviewing model.

**How it showed.** A site with REF A and no ALT was paired with the deletion AT to A, as swapped, if it was in the first cohort. Duplicates got a
kinship of 0.368.

**Cause.** A swap of alleles of unequal lengths is ambiguous, but only the first cohort's lengths were compared, and the unknown allele is written
with one character.

**Fix.** The lengths of both cohorts' alleles are compared.

**Cost.** Such markers are dropped and counted as ambiguous, as they already were with the cohorts the other way round.

**Test.** Four more cases of `test_only_what_can_be_told_is_matched` in `tests/genotypes/test_alignment.py`, of which two fail without the fix.
