# N111: `backup --verify` passes over what only earlier snapshots need

Status: fixed. Found by a testing model.

**How it showed.** By reading, and then in a test. An object of a deleted cohort and an earlier snapshot's rows had rotted, and the command said nothing.

**Cause.** It read only the objects of the new snapshot.

**Fix.** After pruning, it reads the rows and the remaining objects of every snapshot, names those that are damaged, and exits with 1. The cluster no longer has those files, so it cannot mend them.

**Cost.** It reads the whole folder, as the documents said that it did. `--json` has the new field `damaged`.

**Test.** `test_verifying_names_an_earlier_snapshot_that_has_rotted` in `tests/backup/test_incarnations.py`.
It failed without the fix, and has passed once.
