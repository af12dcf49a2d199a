# N40: The erasure destroys the objects that an earlier state of `names.sqlite` lacks

Status: fixed. Found while L4 was fixed.

**How it showed.** The rows of 20 confirmed objects were removed from a stopped node's `names.sqlite`. The next erasure destroyed the bytes of all 20.
Rows vanish like that when an older copy of the file is put back. They also do when one bit flips in its write-ahead log, since SQLite then drops the
rest of the log.

**Cause.** Such a database is sound, so the check of [L4](L4-one-bit-in-the-names.md) passed, and the objects looked like what a crash leaves of a
deletion.

**Fix.** Within half a second of each change the node counts up in the database, and then repeats the count beside the volumes
(`ops/seaweed/progress.py`). If the database's count is ever the lower, the node makes the file `data/volumes/names-went-back`. Until the operator
deletes that, no nameless bytes are erased, and `kinmul doctor` says why. The fix keeps the bytes, and does not bring names back: after rot in the log
the objects cannot be read, and there is no tool that names them again. Rows that vanish while the count stays are
[N41](N41-rows-that-vanish-alone.md).

**Cost.** While names change, two more commits and two small synchronous writes each second, for which the filer may wait. It was not timed. The
count is SQLite's `user_version`, which SeaweedFS does not use.

**Test.** In `tests/store/test_damage.py`: `test_nothing_is_erased_by_an_older_copy_of_the_names` and
`test_rows_that_sqlite_drops_after_a_flipped_bit_in_its_log_are_missed`.
The files `test_damage.py` and `test_strangers.py` passed 10 runs of 10, two at a time on a busy machine, but not on two pinned cores.
Without the fix the first of these fails already where it waits for the count; the loss itself was seen outside the suite.
