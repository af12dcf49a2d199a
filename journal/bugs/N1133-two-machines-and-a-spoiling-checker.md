# N1133: On a pool of two machines, a textbook job waits for a third if one of them spoils every report

Status: open. Found by a reviewing model.

**How it shows.** With the real scheduler. The job says what it waits for, and nothing wrong is stored (P3, P35). A job with the default code ends.

**Cause.** A tile that is decoded from both machines' replies needs a check by each.

**Not tried yet.** The faulty machine could make all of a stripe's replies, so that the sound one's check suffices.

**A dispute between two machines has no possible fix.** If each calls the other's work wrong, the messages are the same whichever is faulty. Any choice is then wrong in one of the two cases, so jobs and uploads wait for a third, and say so.

**Test.** `tests/open_bugs/test_long_waits.py`.
