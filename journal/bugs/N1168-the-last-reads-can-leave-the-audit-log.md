# N1168: A ledger that goes back to a very recent snapshot can lose audit entries of reads unnoticed

Status: open. Found by a reviewing model.

**How it showed.** The journal admitted it (K18). A read is logged in the ledger and answered at once, and its mark follows within a second, or when the store is back. A disk from between the last mark and that read agrees with the store.

**Cause.** Only changes wait for a witness.

**Fix left to try.** A user's first read of a result, which writes the entry, could wait for a note as a job does. A done result would then be unreadable while the store and most witnesses are away, against the sixth promise, and `test_no_way_of_reading_a_table_waits_for_a_mark` would have to go.

**Test.** `test_a_read_is_witnessed_before_it_is_answered` in `tests/integrity/test_witnesses.py` is expected to fail.
