# N3012: A frozen gateway keeps lists of pairs from the archive

Status: fixed. Found by a testing model.

**How it showed.** One of two coordinators had a frozen gateway, and a colleague ran tables. After 110 s, 5 of 10 lists of pairs were not archived. On one rack, where a job needs the store to be done, 3 of 10 were still running.

**Cause.** Small segments go to the store as a pack, through the archiving coordinator's own gateway, and a late pack was never hedged. The other coordinator did not take over, since the tables showed that this one was making progress.

**Fix.** If holders go on storing tiles for 3 s while a pack is late, the fault is the gateway's. Until that call ends, the holders copy small segments themselves. Without other tables, the other coordinator takes over, as before.
Unpacking every late pack would be simpler, but would turn one write into as many as 2,048 just when the store is slow.

**Test.** `test_holders_copy_small_segments_once_they_overtake_a_frozen_gateway` in `tests/archive/test_backlog.py`.
