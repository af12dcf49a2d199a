# N3183: An upload of about half the store's free room holds up everybody's jobs

Status: open. Found by a run on 96 machines.

**How it showed.** A cohort of 44 GB was uploaded to an empty store of 80. From the upload's 171st second, another user's job of 2,000 x 2,000 got no task for 56 s, until the upload was completed. Its answer was right.

**Cause.** The free room is the store's own measurement, less what is reserved and not written yet (`room._TO_COME`). An open upload counts there with its whole size, although the measurement already has its written part.
The test shows that in the ledger. The run did not log what its job waited for, but the times and sizes fit. An abandoned upload should have the same effect until it expires.

**Not tried yet.** Each upload needs a count of the bytes that the store had confirmed before the last measurement began. Counting its chunks' rows at each claim would be too slow.

**Test.** `test_what_an_open_upload_has_written_counts_once` in `tests/ledger/test_room.py` is an expected failure.
