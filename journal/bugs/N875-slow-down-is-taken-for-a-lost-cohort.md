# N875: A throttled prefix is taken for a lost cohort

Status: fixed. Found by a testing model.

**How it showed.** An S3 answered 503 SlowDown for one cohort's prefix. After 197 s an accepted job failed for good, and said to upload the cohort again.

**Cause.** An input was given up if it could not be read while other objects could, whatever the store had answered.

**Fix.** Only silence or an internal error counts against an object. A 503, or a status from 300 to 499, says nothing about it, and the job waits.

**Test.** `test_an_input_that_the_store_only_declines_to_send_is_not_given_up` in `tests/store/test_giving_up.py`.

**Cost.** On a store that answers 503 for ever for an object that it has lost, the job waits and does not fail. MinIO is such a store, which became [N1960](N1960-minios-rot-is-taken-for-throttling.md).
