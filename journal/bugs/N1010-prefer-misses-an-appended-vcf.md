# N1010: `--prefer` misses the people of an appended VCF

Status: fixed. Found by a testing model.

**How it showed.** A list of FID and IID served `--keep`, but five of its people gave way to unlisted duplicates.

**Cause.** The fix of N714 reached `keep`, `remove` and `train`, each by its own line, and not `prefer`.

**Fix.** All four give the matcher the cohort's steps, through `SourceLabels.with_history`.

**Test.** `test_prefer_finds_the_people_of_an_appended_vcf` in `tests/genotypes/test_identity.py`.
