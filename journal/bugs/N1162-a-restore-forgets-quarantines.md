# N1162: A restore forgets quarantines

Status: fixed. Found by a reviewing model.

**How it showed.** The manual admitted it (K47).

**Cause.** Snapshots leave out the list of workers, which holds the quarantines.

**Fix.** The manifest lists the quarantined workers, and a restore quarantines them again, or their successors on the same machine.

**Test.** `test_a_restore_keeps_a_quarantine` in `tests/backup/test_accepting.py`.

**The rest of K47,** that a restore brings back deleted cohorts and erased users' data, has no fix. A snapshot cannot know what happened after it, and undoing a mistaken deletion is what it is for. Nobody can read that data until the operator issues tokens, and users whom a later snapshot shows erased are closed and named
(`tests/backup/test_incarnations.py`).
