# N2050: A needless repair holds up its result

Status: fixed before any release. Found by a testing model.

**How it showed.** Both holders of a segment were late for a moment, so a repair began. The holders then came back. Until the repair had ended, an equal
submission was computed afresh, and `kinmul fetch` waited. If no worker could finish the repair, it went on even after the old holders had archived the
whole table, and `Job.wait()` did not return. No entry was wrong.

**Cause.** All three took a repair to mean that something was lost, which [is no longer so](../a-reader-does-not-wait-for-holders.md).

**Fix.** Reuse and the commands now ask what `Job.result` asks: whether the store has lost a segment. The statement that records archived segments also ends
a repair that has nothing left to compute.

**Cost.** A submission may reuse a table whose holders have really gone. Its reader then waits for the repair, which is less work than the whole job.

**Test.** `tests/archive/test_late_repairs.py` and `tests/ledger/test_late_reads.py`.
