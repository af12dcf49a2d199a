# N1003: Two people's own files from PLINK 1 are refused

Status: fixed. Found by the test of random roads.

**How it showed.** They seemed to hold only variant sites. Once that was mended, `--align` matched only 29% of their markers.

**Cause.** `0 A` against `0 A` was dropped as ambiguous. So no shared site was left at which both were alike, and NSNP counted only the others.

**Fix.** Between such files these markers are kept, and the shared sites are no evidence of variant sites. An A/T marker on opposite strands now counts in NSNP, and in nothing else.

**Test.** `test_two_people_from_plink_1_may_have_been_typed_on_different_arrays` in `tests/genotypes/test_joint_files.py`.
