# N1902: `qc` calls clean admixed people contaminated, and the manual removes them

Status: fixed. Found by a testing model.

**How it showed.** Of 52 samples "as if contaminated", 30 were planted. The other 22 were clean, and all admixed. The manual's `awk` line dropped them from the study.

**Cause.** Both judged by F at all markers, which parents from two populations lower too.

**Fix.** F is measured again at the markers that say least about ancestry, and `--remove` takes the resulting `.het.outliers`. [The journal](../heterozygous-outliers.md) has the rates and the limits.

**Test.** `tests/genotypes/test_outliers.py`.
