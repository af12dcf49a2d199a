# N202: During an upload, one slow holder takes all of the readers' archive streams

Status: fixed. Found by a testing model.

**How it showed.** By reading, and then on the archiver's own clock: four calls to a slow holder were late, and no other holder was asked for anything that the reader wanted.

**Cause.** While somebody uploads, readers have a quarter of the 16 streams. One holder may have four calls, and late calls counted like any other (`coordinator/archive/backlog.py`).

**Fix.** A late call no longer counts towards that quarter. It still counts towards the whole.

**Cost.** While calls are late, the archive yields less to an upload. That has not been timed.

**Test.** `test_during_an_upload_slow_holders_do_not_keep_a_reader_from_the_other_copies` in `tests/archive/test_backlog.py`, which failed without the fix. It has its own clock, and was not repeated.
