# N7: `--keep` with FIDs keeps strangers from a cohort that has no FIDs

Status: fixed. Found by a testing model.

**How it showed.** Two studies numbered their people from 1. The list had `york 1` to `york 5` for a `.bed`, and `0 11` to `0 15` for a VCF. The VCF's 1 to 5 were kept too.

**Cause.** For a cohort without families, every line's FID was dropped, although one list serves both cohorts.

**Fix.** If the list gives any of the cohort's samples the FID 0, FIDs count, as in plink2. Otherwise the IIDs still decide, so that a `.fam` can select from a
VCF. But an IID in several families is then refused, and so is a list of which some fitting lines name the other cohort's samples and some do not. If all of
them do, it is taken for the same people in both, since it would otherwise keep nobody.

**Cost.** Some lists that were meant rightly are refused until their FIDs are written as 0. And a `.fam` in which only some FIDs are 0 now keeps only those people from a VCF, as plink2 does; it kept all before.

**Test.** `test_a_line_for_a_family_keeps_no_stranger_from_a_cohort_without_families` in `tests/genotypes/test_doubtful_inputs.py`.
