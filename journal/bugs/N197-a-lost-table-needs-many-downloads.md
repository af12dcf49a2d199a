# N197: A table that has lost many tiles needs one failed download for every twenty or so

Status: open. Found by a tester.

**How it showed.** After `restore --despite-damage` of a table whose 96 tiles were all missing, `kinmul fetch` failed five times before it succeeded, and began anew each time. No entry was wrong or lost.

**Cause.** A reader reports only the tiles that it has in flight, and the service has only those computed again. The scrub finds the others within a day.

**Fix.** None is made, for want of time to test it. The plan is that a coordinator which finds one tile missing lists the table's prefix, and has all that it lacks computed again.

**Test.** `tests/cases/lost_table_needs_many_downloads.py`, which is expected to fail.

**For users.** If a download of a large table fails again and again with "is being recomputed", as after a restore with damage or an accepted loss, submit the job anew with `--no-reuse`.
