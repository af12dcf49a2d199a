# N218: A second `--keep` or `--extract` replaces the first

Status: fixed. Found by a testing model.

**How it showed.** `kinmul multiply x.bed --keep cases --keep controls` used the controls alone, and said nothing.

**Cause.** The command line's parser keeps the last value of a repeated option.

**Fix.** Either option given twice is a wrong command line, as it is in plink2.

**Cost.** None.

**Test.** `tests/cli/test_repeated_options.py`.
