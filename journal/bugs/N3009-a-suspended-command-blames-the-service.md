# N3009: A suspended command blames the service

Status: fixed. Found by a testing model.

**How it showed.** An upload was stopped for 100 s, as by Ctrl-Z, and continued. In one run of three it ended at once with "no gateway answered".

**Cause.** A request noticed that its process was late, allowed one more look of 25 ms, and then counted the whole stop as the server's silence. The time for which a chunk had been failing had the same flaw.

**Fix.** A client's request wakes four times a second, and takes the time by which it woke late off the silence. A chunk's time of failure is added up from those looks.

**Test.** `test_the_time_for_which_an_upload_was_suspended_is_no_failure` in `tests/client/test_sending.py`.
