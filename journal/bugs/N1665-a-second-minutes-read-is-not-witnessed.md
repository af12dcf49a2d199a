# N1665: A reader's second entry in the audit log is not witnessed

Status: fixed. Found by a testing model.

**How it showed.** A colleague read a cohort at 0, 45 and 63 s, with the store paused before the last. The ledger's machine went back to 62 s. The service answered, `doctor` passed, and the entry of the third read was gone (P47).

**Cause.** [N1168](N1168-the-last-reads-can-leave-the-audit-log.md) made a reader wait once in each of the *coordinator's* minutes. The log starts a new entry a minute after the last, by its own clock.

**Fix.** Each read returns the ID of the entry that records it, and waits unless that very entry has been witnessed.

**Test.** The last in `tests/integrity/test_witnesses.py`.
