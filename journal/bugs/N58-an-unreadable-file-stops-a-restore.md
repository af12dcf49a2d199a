# N58: One unreadable file in a backup stops `restore --despite-damage` and `backup --verify`

Status: fixed. Found by a testing model.

**How it showed.** An object of the backup folder answered EIO, as a bad sector does. Both commands ended with that error and no name, and nothing was restored.

**Cause.** Only a missing file or a wrong hash counted as damage.

**Fix.** So does an error of reading now. The files of rows are read and no longer mapped, since a bad sector under a mapping ends the process.

**Cost.** None is known.

**Test.** `test_a_file_that_cannot_be_read_counts_as_damaged` in `tests/backup/test_backup.py`.
