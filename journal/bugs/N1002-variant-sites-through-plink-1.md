# N1002: A file of variant sites passes once PLINK 1 has converted it

Status: fixed. Found by a reviewing model.

**How it showed.** One person's variant sites, as a `.bed` that counts the rarer allele, were aligned with a panel without a refusal.

**Cause.** Her 1/1 calls had become calls of no copy, and were taken for the 0/0 calls that a whole file has.

**Fix.** The shared sites are also judged with the other cohort's counted alleles.

**Test.** `test_variant_sites_show_although_plink_1_counts_the_rarer_allele` in `tests/genotypes/test_joint_files.py`.
