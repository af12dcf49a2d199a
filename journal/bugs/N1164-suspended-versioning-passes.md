# N1164: A bucket with suspended versioning passes if it denies the question

Status: fixed. Found by a reviewing model.

**How it showed.** N367 admitted it (K50). Deleted genotypes would stay in that bucket.

**Cause.** A denied `GetBucketVersioning` was taken for a no.

**Fix.** Such a bucket takes no upload, restore or erasure, and the refusal names the right, which the manual already asked for.

**Test.** `test_one_that_denies_the_question_may_have_them_suspended` and the next in `tests/buckets/test_versions.py`. The second is for the rest of K50, that versioning which is switched on later is noticed only after a minute: that minute applies to uploads alone, and an erasure asks afresh.
