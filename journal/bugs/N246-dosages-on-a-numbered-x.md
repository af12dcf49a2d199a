# N246: Dosages on another species' numbered X are read as diploid

Status: fixed. Found by a testing model.

**How it showed.** A cattle VCF declared 29 autosomes, wrote X as 30, and had DS without GT. A bull's DS of 1 was read as heterozygous.

**Cause.** A `##chrSet` line only added autosomes to those of people (N220), and any number but 23, 24 and 26 passes for one of those.

**Fix.** DS without GT is unusable on a chromosome whose number is beyond the declared autosomes, as it is on X.

**Cost.** The header is read once more for each batch of records that has DS without GT.

**Test.** `test_dosages_beyond_the_declared_autosomes_are_left_out` in `tests/genotypes/test_unread_labels.py`.
