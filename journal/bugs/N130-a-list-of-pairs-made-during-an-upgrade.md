# N130: A list of pairs that is made during an upgrade is reused

Status: fixed. Found by a testing model.

**How it showed.** Two coordinators were upgraded in turn. The one that still ran fe26d86 made a list with `min=0.1` after the other had migrated the ledger. A later job was given that list, which lacked the pairs at exactly 0.1.

**Cause.** The fix of [N124](N124-a-list-of-pairs-from-before-w8.md) marked such lists only once, in its migration.

**Fix.** A claim notes its epoch in a column that earlier versions do not know. A trigger marks a list that gains tiles under any other claim (migration 137).

**Cost.** The ledger's jobs have one more column and trigger. If both versions have made tiles of one list, a tile of this version's that has such a tie cannot be repaired.

**Test.** The second test in `ledger/test_earlier_pairs.py`, which failed without the trigger.

**Since then.** Migration 240 renamed the table into which that coordinator's every commit inserts, so it can no longer add a tile. 68a95578 therefore dropped the trigger, and its test with it (T-f). Two tests in the same file take its place: that insertion fails, and a list of this version's is reused.
