# N47: The client raises a raw error against an earlier service

Status: fixed. Found by a testing model.

**How it showed.** Against a service of fe26d86, `cohort.counts()` raised pydantic's `ValidationError`.

**Cause.** Since [W9](W9-weights-on-one-coordinators-word.md) the client requires the field `checksum`, and nothing caught the error for an answer that lacks a field.

**Fix.** Any such answer raises `Refused`, which names the field and says to upgrade the service or to use a client of its version. The client does not go on with counts that it cannot test.

**Cost.** None.

**Test.** The last test of `coordinator/test_receipts.py`.
