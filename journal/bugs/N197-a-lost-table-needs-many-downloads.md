# N197: A table that has lost many tiles needs one failed download for every twenty or so

Status: fixed. Found by a testing model.

**How it showed.** After `restore --despite-damage` of a table whose 96 tiles were all missing, `kinmul fetch` failed five times before it succeeded, and began anew each time. No entry was wrong or lost.

**Cause.** A reader reports only the tiles that it has in flight, and the service had only those computed again. The scrub found the others within a day.

**Fix.** A coordinator that has one tile computed again also lists the table's prefix, and adds every archived tile that the store lacks. It first makes sure that the store is on its right disk. If the table's cohorts are gone it adds none, since a listing is not enough to call a tile lost.

**Cost.** A listing for each reported tile, for which the reader waits up to 3 s. If that is too short, the tiles are found as they are read, as before.

**Test.** `test_one_missing_tile_has_all_that_the_store_lacks_of_its_table_computed_again` in `tests/backup/test_marks.py`. The testing model's case, played once, now succeeds by the second fetch. The test failed without the fix, and has passed once with it.
