# N780: A repeated append adds its batch twice

Status: fixed. Found by a testing model.

**How it showed.** The same `cohorts append`, run twice, made 70 samples of 50 and 10, if the batch had no IDs or needed `--allow-duplicate-ids` (P64).

**Cause.** The client drew a random key, and forgot it after success. Only the test for duplicate IDs then stood in the way.

**Fix.** The default key is the digest of the batch's calls and sample IDs, with the cohort's first ID. A repeat returns the version that has the batch, and says so.

**Cost.** The batch is read once more. [N1086](N1086-a-batch-of-an-earlier-client-is-added-again.md) added the batches of other keys.

**Test.** `tests/growing/test_appending.py`, `test_a_repeated_append_adds_nothing...`.
