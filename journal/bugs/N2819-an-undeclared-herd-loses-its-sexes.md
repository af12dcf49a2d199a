# N2819: A herd that is uploaded without `--chr-set` loses its sexes

Status: fixed. Found by a testing model.

**How it showed.** With `--chr-set 29` in a later command, `--mind` and `--hwe` kept other animals and markers of the stored cohort than of its file.

**Cause.** Sexes are sent only for a cohort with X or Y, and without a declaration 30 and 31 are autosomes. Of several files, only the first was asked for sexes.

**Fix.** They are also sent for an undeclared cohort with several numbered chromosomes, unless the last is 22. The first file that has sexes gives them.

**Test.** `tests/genotypes/test_shifted_labels.py`.
