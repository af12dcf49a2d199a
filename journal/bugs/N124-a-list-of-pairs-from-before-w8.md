# N124: A list of pairs from before W8 is reused, and cannot be repaired

Status: fixed. Found by a testing model.

**How it showed.** Commit fe26d86 made a list with `min=0.1`, which lacked the pairs at exactly 0.1 ([W8](W8-five-rare-misreadings.md)). After the upgrade a new job was given that list, and so a wrong answer. When the store lost its tiles, the repair failed because they came out with other entries.

**Cause.** W8 changed the reducer's arithmetic, but nothing said which arithmetic had made a table.

**Fix.** Migration 135 marks the lists with a minimum that have tiles of that commit. They are never reused. They are repaired, or finished, with the earlier arithmetic, so they keep their digests. `kinmul verify` still finds a tie that one lacks, and submitting it again now makes it anew.

**Cost.** The ledger's jobs have one more column. A list that was made between W8 and [H13](H13-a-job-is-half-run-with-one-of-two-machines-lost.md) is taken for an earlier one, so a tile of it that has such a tie cannot be repaired. Jobs that have reused an earlier list since the upgrade keep it.

**Test.** `ledger/test_earlier_pairs.py`, whose case of an earlier list failed without the fix.
