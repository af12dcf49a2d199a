# N2820: Chromosome ten in Roman numerals is left out as X

Status: fixed. Found by a testing model.

**How it showed.** The matrix of a yeast lacked chrX, even with `--chr-set`.

**Cause.** X was the sex chromosome in every species.

**Fix.** Leaving out the sex chromosomes is refused for a cohort that has both IX and X, as plink2 refuses it. The message names `--all-chromosomes` and `--not-chr`. Counting X as an autosome would have needed the whole list of chromosomes wherever one is judged, also in the service.

**Test.** `tests/genotypes/test_shifted_labels.py`.
