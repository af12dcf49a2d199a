# N108: Tiles that are stored during a slow mark are not looked for again

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of N60, and then in a test. A tile was stored while the mark of earlier ones was waiting for the store, and was lost with that disk. The next mark was quick, and the tile was called archived.

**Cause.** The 2 s after which the archiver looks for its tiles again counted from the start of their own mark, and not from when they were stored.

**Fix.** They count from the last time that the archiver collected the stored tiles, which is before any of these was stored.

**Cost.** One more request for each tile if two marks in a row, with the pause between them, take over 2 s.

**Test.** `test_tiles_that_were_stored_during_a_slow_mark_are_looked_for_too` in `tests/backup/test_marks.py`.
It failed without the fix, and has passed twice.
