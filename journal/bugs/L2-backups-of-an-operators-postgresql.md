# L2: Backups of an operator's PostgreSQL exit 0 and cannot be restored

Status: fixed. Found by a reviewing model.

**How it showed.** After the database had been moved with `pg_dump`, every snapshot failed at a foreign key when it was restored. A snapshot of a LATIN1 database failed at the first "ö", and a SQL_ASCII database could not be backed up at all.

**Cause.** The tables were taken from the catalogue in the order of their OIDs, which `pg_dump` changes. The short connections took the server's encoding and settings. By the same causes, a table of the operator's own in that schema was dumped, and emptied by a restore, and dates and floats were written in the server's style.

**Fix.** The tables and their order come from the migration scripts, also when loading, so existing snapshots restore too. Every connection sets the encoding, the date style and the digits of floats. An earlier snapshot that is not UTF-8 is read in the encoding of `PGCLIENTENCODING` or of the new database, and is otherwise refused with that remedy.

**Cost.** Snapshots are now always UTF-8. A restore reads the rows once more to see that, and a short connection takes one more round trip.

**Test.** `tests/ledger/test_own_postgresql.py` dumps and loads databases that were moved, have another encoding or style, or hold a foreign table. It also holds the list of tables against the catalogue, so that a new table cannot be left out of backups unseen.

The first case was run again after the fix, and the moved, the LATIN1 and the SQL_ASCII database were each backed up and restored. Its script was changed to restore into a new store, since the surviving bucket is now refused (L5).
