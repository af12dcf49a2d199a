# N2913: After `accept-loss`, a list of pairs that was done before the lost time cannot be read

Status: fixed. Found by a testing model.

**How it showed.** The ledger's snapshot had the job as done and unarchived. The result was then archived, and its cohort deleted. On the snapshot, it was missing and could not be computed again, though the store had all its bytes.

**Cause.** Small segments are archived as one pack, whose name only the ledger records.

**Fix.** `accept-loss` reads the unknown objects of such tables, cuts them up by the segments' sizes and digests, and stores each segment under its own name (`integrity/lost_packs.py`).

**Test.** `test_segments_that_were_packed_in_the_lost_time_are_found` in `tests/backup/test_accepting.py`.
