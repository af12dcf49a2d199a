# N112: One change on an old ledger silences the coordinator that remembers

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of N102, and then in a test. Only one coordinator's folder had witnessed the last change. The ledger came back on an old disk, and confirmed a change before that coordinator had started. It then raised no alarm.

**Cause.** Numbers go by the clock, so the old ledger's first one leapt over the one that was remembered. A coordinator also trusted a comparison that another had made without its knowledge.

**Fix.** For each run of its server, the ledger keeps its first number and the one before. No sound history has a number between the two, so a coordinator that remembers one there raises the alarm. The last 16 runs count, and `accept-loss` forgets them.
A new connection is held against what its own coordinator remembers. A change beside a full store now waits for the coordinator's file too.

**Cost.** Migration 132 adds a table, with a row for each start of the ledger. Backups leave it out.

**Test.** `test_a_coordinator_that_starts_late_knows_a_ledger_that_has_leapt_over_what_it_remembers` in `tests/backup/test_marks.py`, which also has the sound ledger. The wait beside a full store has no test.
It failed without the fix, and has passed once.
