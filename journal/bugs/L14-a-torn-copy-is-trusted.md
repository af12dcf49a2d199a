# L14: A power cut while a standby copies leaves a torn copy, which is trusted

Status: fixed. Found by a reviewing model.

**How it showed.** An emptied standby lost power after `pg_basebackup` had written its files and before it had synced them. If none had reached the disk, the node
exited at every start. If all but one table had, it passed for caught up, was promoted, and could not read the users.

**Cause.** The copy was written straight into the data folder, and the existence of `global/pg_control` was taken for a whole copy.

**Fix.** The copy goes into a draft folder, and takes the place of the data only once it is synced, as for [L1](L1-standbys-erase-themselves.md). Drafts are removed at every start.
A copy that an earlier version had already torn is not recognised: empty that node's folder.

**Cost.** None beyond that of L1.

**Test.** `test_a_copy_that_was_not_synced_is_not_trusted` in `tests/ops/postgres_ha/test_copying.py`.
Repeated on a loaded machine, it passed 8 times of 8, two of them on two busy cores.
