# N77: Archived tiles stay on a holder that was briefly silent

Status: fixed. Found by a testing model.

**How it showed.** One of two workers was paused twice for 8 s, while the other archived their tiles. It then held 39.8 of its 40 MB, and the job and another user's hung.

**Cause.** A holder was told to release an archived tile only if it answered just then, and was not told again after a failed call (`coordinator/archive/archiver.py`). The rest waited for the job's end.

**Fix.** Such releases are kept for a silent holder, and sent until a call succeeds. Each names the epoch that committed its tiles, so that a late one spares the same bytes of a repair.

**Cost.** None. They are kept in a coordinator's memory. If it dies first, the job's owner makes up for them ([N144](N144-releases-die-with-their-coordinator.md)).

**Test.** `archive/test_releasing.py`.
