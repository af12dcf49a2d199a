# N1086: A batch that an earlier client appended is added again

Status: fixed. Found by a testing model.

**How it showed.** An append was made with 45c0c932, and the same command ran again after the upgrade. 50 samples and 10 made 70 (P64).

**Cause.** It was the cost of [N780](N780-a-repeated-append-adds-its-batch-twice.md): a batch was recognised only by its default key, and earlier clients drew theirs at random.

**Fix.** The service names the versions that added as many samples under another key. A client without a key holds its batch against each one's digest, and first against its first chunk's, so that it seldom reads the batch again.

**Cost.** One request and one chunk for each such version. One that was deleted by its ID is not compared.

**Test.** `tests/growing/test_appending.py`, `test_a_batch_that_was_appended_under_another_key_is_not_added_again`.
