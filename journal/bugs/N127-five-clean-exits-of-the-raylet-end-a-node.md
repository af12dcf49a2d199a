# N127: Five clean exits of its raylet end a worker's node

Status: fixed. Found by a testing model.

**How it showed.** It was read in the code, and shown with the real supervisor and a stand-in for Ray. A raylet that ended cleanly five times in a row, each time before it was seen to join, ended its node, which then had to be started by hand.

**Cause.** The fix of [R7](R7-three-stalls-that-were-seen-rarely.md) counted such an exit as a failed start. But a raylet also ends so when its head gives it up.

**Fix.** The node joins again, however often. Only `ray start` itself ending counts as a failed start.

**Cost.** None.

**Test.** `ops/test_clean_exits.py`, which failed without the fix.
