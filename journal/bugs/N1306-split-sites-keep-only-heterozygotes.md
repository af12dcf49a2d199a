# N1306: At a panel's split multi-allelic sites, a person from PLINK 1 is kept only if she is heterozygous

Status: fixed. Found by a testing model.

**How it showed.** With a quarter of such sites, her mean kinship with 300 strangers moved from -0.007 to 0.012.

**Cause.** Her lone allele `0 A` fits both A/G and A/C, and was dropped as a duplicate, while `G A` stayed.

**Fix.** As with indels in N1001, all such sites go.

**Cost.** Those sites are lost beside such a file.

**Test.** `test_a_panels_split_sites_go_whatever_the_calls_of_a_person_from_plink_1` in `tests/genotypes/test_joint_files.py`.
