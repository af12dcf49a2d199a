# N98: A restore loads rows that changed after they were tested

Status: open. Found by a tester.

**How it showed.** A bit of a file of rows was flipped while the objects were copied. The restore exited with 0, and a user had another name.

**Cause.** The files are held against the manifest only before the copying.

**Fix.** What is loaded should be held against the manifest. It was found too late to be tested with the whole suite.

**Test.** `tests/cases/restore_loads_changed_rows.py`, which is expected to fail.

**For users.** Damage that strikes a backup's files of rows during a restore goes unnoticed. Restore from a sound disk.
