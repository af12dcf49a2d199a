# N75: Twenty running jobs make an upgrade forget every machine

Status: fixed. Found by a testing model.

**How it showed.** Twenty jobs were running when two machines were stopped for an upgrade. The first machine back misread its inputs and checked itself, and a table had 23,951 wrong entries.

**Cause.** The fix of [N51](N51-a-joined-machine-is-forgotten-in-an-upgrade.md) took the last 20 jobs in any state. An owner without workers records none, and those records pushed out the jobs that were done.

**Fix.** It takes the last 20 jobs that are done and the last 20 others, and only such as name a worker.

**Cost.** None.

**Test.** The last test in `ledger/test_known_machines.py`.
