# N1901: The matrix of a species that is declared haploid is twice plink2's

Status: fixed. Found by a testing model.

**How it showed.** With `##chrSet=<haploidAutosomeCt=14>`, the matrix, the eigenvalues and `.afreq`'s OBS_CT were twice plink2's, and `verify` passed them. `--sparse 0.05` listed 1,468 entries for 704. `kinship` reported no pair, where plink2 refuses.

**Cause.** Only the number was read from the declaration.

**Fix.** The cohort records its ploidy, and the service halves the terms and the eigenvalues. KING and PC-Relate are refused. [The journal](../haploid-species.md) has the options.

**Cost.** A cohort that an earlier version stored does not know that it is haploid, and must be uploaded again.

**Test.** `tests/client/test_haploid.py`, against plink2.
