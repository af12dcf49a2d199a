# N1464: An erasure is confirmed on a bucket with versions while that throttles

Status: fixed. Found by a testing model.

**How it showed.** An operator's S3 answered the question about versioning with 503, and the erasure was confirmed.

**Cause.** N1164 took no answer for a no.

**Fix.** The erasure gets a 503 until the bucket has answered.

**Test.** `test_no_erasure_is_confirmed_while_the_bucket_is_too_busy_to_say` in `tests/buckets/test_versions.py`.

**Cost.** While an operator's S3 is down, no user can be erased. A token can still be revoked.
