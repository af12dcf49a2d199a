# N1500: A ledger's replica that has lost one file is elected, and stops the service

Status: fixed. Found by a testing model.

**How it showed.** A table's file was removed, or its index emptied. The replica became ready and later the primary. Every upload and job then got 503, and `doctor` exited with 0.
A single ledger whose table of shares was empty with its indexes even served, and was backed up without them.

**Cause.** The search for damage reads only files, and a dropped table leaves the same traces.

**Fix.** A file that PostgreSQL still lists after it was seen to be gone counts as damage. That is checked every few seconds, before a promotion, and before a single ledger serves.
A replica then copies the data anew, and a single ledger stops and says why.

**Test.** `test_a_whole_file_is_missed` and the next two in `tests/ops/test_lost_blocks.py`.
