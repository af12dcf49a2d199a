# N1168: A ledger that goes back to a very recent snapshot can lose audit entries of reads unnoticed

Status: fixed. Found by a reviewing model.

**How it showed.** The journal admitted it (K18). A read is logged in the ledger and answered at once, and its mark follows within a second, or when the store is back. A disk from between the last mark and that read agrees with the store.

**Cause.** Only changes wait for a witness.

**Fix.** A user's first read of a result or cohort in a minute waits for a note, as a job does. The replicated ledger has the entry on two disks, and needs none.

**Test.** `test_a_read_is_witnessed_before_it_is_answered` in `tests/integrity/test_witnesses.py`, and the two about reads in `test_worker_witnesses.py`.

**Cost.** That read takes two more commits, a sync and a call to the witnesses. It was not timed. If the store has just stopped, and a coordinator or most witnesses are away too, it waits for up to 8 s.

**What remains** is [N1663](N1663-a-read-without-any-witness.md).
