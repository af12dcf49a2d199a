# N173: A DataFrame's chromosomes are ignored

Status: fixed. Found by a testing model.

**How it showed.** A DataFrame's markers were indexed by `CHROM` and `POS`. `kinship` and `grm` counted its 100 markers on X without a word.

**Cause.** The levels served only to find the markers' axis.

**Fix.** A level that is called like a chromosome gives the chromosomes.

**Cost.** None.

**Test.** `test_a_data_frames_chromosomes_tell_the_autosomes` in `tests/genotypes/test_unread_labels.py`.
