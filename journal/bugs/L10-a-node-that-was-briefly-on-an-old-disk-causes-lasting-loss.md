# L10: A node that was briefly on an old disk causes lasting loss

Status: fixed. Found by a reviewing model.

**How it showed.** After a node was briefly on an old disk, backups silently omitted a readable table, a resumed upload lacked its chunks, and a confirmed cohort was deleted.
A testing model saw the first also after a restore had brought the tile back.

**Cause.** Nothing noticed the old disk, so the service acted on what it saw there: it gave tiles up for lost, and collected an upload that had long been completed. A backup never looked for a tile that had been given up.

**Fix.** The collector, the verdict that a tile is lost, the completion of an upload and the record that a tile is archived all [compare the ledger with the store](../marks.md) first. Tiles that went to a store in doubt are copied again.
A backup asks the store for every tile of a table, and names those that neither it nor an earlier backup has.

**Cost.** That of L11. While a table has a tile that is really lost, every backup names it, exits with 1 and prunes nothing, as it does for a cohort. That ends when the table is repaired or deleted.

**Test.** `tests/backup/test_marks.py`, and `test_a_tile_that_was_given_up_is_backed_up_or_named` in `tests/backup/test_incarnations.py`.
