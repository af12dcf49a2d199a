# N2810: `--loco` keeps a chromosome that has two spellings

Status: fixed. Found by a testing model.

**How it showed.** A merge had Chr1A and 1A. Each got a matrix, and both matrices still had markers of that chromosome.

**Cause.** Filled sites kept the other file's spelling, and groups went by the written name.

**Fix.** Filled sites get their cohort's spelling. Groups go by the chromosome's key, so PAR1, PAR2 and XY are left out together with X.

**Test.** `tests/client/test_marker_files.py`.
