# N98: A restore loads rows that changed after they were tested

Status: fixed. Found by a testing model.

**How it showed.** A bit of a file of rows was flipped while the objects were copied. The restore exited with 0, and a user had another name.

**Cause.** The files were held against the manifest only before the copying. When they were loaded, they were held against a second reading of themselves.

**Fix.** The bytes that are sent to the database are held against the manifest, before the transaction ends. The manifest itself is now read once, where it was tested in one reading and used in another.

**Cost.** None. Each file is read once less.

**Test.** `test_rows_that_change_on_the_disk_while_the_objects_are_copied_are_not_restored` in `tests/backup/test_claims.py`. Three functions of other tests now pass `dump.load` the digests with the files.
It failed without the fix, and has passed twice. The testing model's case, played once, ended with exit 1 and an unchanged ledger.
