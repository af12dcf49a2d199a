# N176: Chromosome 23 is X in every species

Status: fixed. Found by a tester.

**How it showed.** For cattle, `--align --all-chromosomes` multiplied markers of chromosome 23 by markers of X. Without those options, kinship left out the autosomes 23, 24 and 26, though the `.pvar` said that there are 29.

**Cause.** PLINK's numbers for people's X, Y and MT were always translated.

**Fix.** `--align` takes the numbers as they are if a cohort has both 23 and X, or the like, or a chromosome beyond 28. Autosomes are not chosen from an input with such a chromosome, nor from a file whose `##chrSet` line gives another number than 22. The refusal says what to do.

**Cost.** Other species need `plink2 --autosome` and `--all-chromosomes`. A `.bed` of a species with at most 28 chromosomes is read as a human one, as plink2 reads it. A variant on 23 and one on X with the same position and alleles are still refused as duplicates, since a human cohort that was merged from two spellings must be.

**Test.** The last three tests in `tests/genotypes/test_unread_labels.py`.
