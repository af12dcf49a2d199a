# N1501: Junk in one note stops a ledger's replica, and a stranger's answer crashes `doctor`

Status: fixed. Found by a testing model.

**How it showed.** With random bytes in `kinmul.stopped`, a replica ended at every start. With another program at a coordinator's port, `doctor` printed a traceback.

**Cause.** The note was decoded as text, and so was the marker beside a node's folder. The check of clocks expected a `Date` header.

**Fix.** A note that cannot be decoded says nothing, so the replica catches up as after a crash. An answer without a date is left to the check of coordinators.

**Test.** The last in `tests/ops/postgres_ha/test_blank_blocks.py` and in `tests/ops/test_doctor.py`.
