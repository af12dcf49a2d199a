# N300: A backup exits with 0 although no sound copy of an object is left

Status: fixed. Found by a testing model.

**How it showed.** It is lead 2 of R10. A chunk in the backup's folder was emptied, and later the store lost its copy. Both backups after that exited with 0, and the restore stopped at the chunk.

**Cause.** Without `--verify`, a backup took a file's name for its contents.

**Fix.** A snapshot lists an object only if the folder's copy has just passed its hash. Otherwise it is fetched again, or named as lost with exit status 1.
Of the same kind: a rotten manifest of an earlier snapshot stopped the restore of a sound later one until it was named with `--snapshot`. A damaged ancestor is now passed over.

**Cost.** Every backup reads all objects of its snapshot. From the page cache that was 1.4 s against 1.3 for 991 MB. A cold disk was not measured.

**Test.** `test_a_backup_mends_a_damaged_copy_or_names_it_as_lost` and `test_a_damaged_manifest_stops_a_restore_only_if_it_may_be_the_latest` in `tests/backup/test_incarnations.py`.
