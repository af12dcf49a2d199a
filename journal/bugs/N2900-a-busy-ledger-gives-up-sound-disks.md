# N2900: A busy ledger gives up all its standbys' sound disks

Status: fixed. Found by a testing model.

**How it showed.** After 36,000 requests and a failover or an orderly restart, both standbys said that `pg_xact/0000` had lost outcomes, and began to copy the primary. If the primary's disk was lost just then, the whole ledger was gone.

**Cause.** The guard of [N942](N942-a-blank-commit-log.md) took pg_control's NextXID for the end of what is flushed. A standby raises that one field at each checkpoint that it replays, and flushes up to five minutes later.
A killed standby's replay also blanks blocks beyond its last flushed checkpoint. All standbys replay the same log, so they fell together. The guard had been tried only on a primary.

**Fix.** The bound comes from the flushed checkpoint's own record in the log. A blank block counts only below that checkpoint's oldest running transaction. A copy that reaches further, as 0.3.0 made some, is cut back. See [the design](../false-alarms.md).

**Test.** `tests/ops/postgres_ha/test_busy.py`. Every test now also fails if a node gives up a disk that the test has not spoilt (`tests/sound_disks.py`).
