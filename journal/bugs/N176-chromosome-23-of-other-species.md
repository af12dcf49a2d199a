# N176: Chromosome 23 is X in every species

Status: fixed. Found by a testing model.

**How it showed.** For cattle, `--align --all-chromosomes` multiplied markers of chromosome 23 by markers of X. Without those options, kinship left out the autosomes 23, 24 and 26, though the `.pvar` said that there are 29.

**Cause.** PLINK's numbers for people's X, Y and MT were always translated.

**Fix.** `--align` takes the numbers as they are if a cohort has both 23 and X, or the like, or a chromosome beyond 28. Autosomes are not chosen from an input with such a chromosome, nor from a file whose `##chrSet` line gives another number than 22. The refusal says what to do.

**Cost.** Other species need `plink2 --autosome` and `--all-chromosomes`. [N211](N211-chromosome-23-is-still-x.md) has the cases that this fix missed, and the files that cannot be told from people's.

**Test.** `test_chromosome_23_is_x_only_if_nothing_says_otherwise` and the next two tests in `tests/genotypes/test_unread_labels.py`.
