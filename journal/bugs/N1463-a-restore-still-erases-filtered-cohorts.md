# N1463: After a restore, a colleague's filtered cohort is erased though it is shared again in time

Status: fixed. Found by a testing model.

**How it showed.** In three ways, each of which N876 had left.

- The owner deleted version 1 by its ID before she shared the cohort again. The copy was erased at once.
- She shared the name again, which by then meant version 2. The copy of version 1 stayed hidden, and would have gone after 14 days.
- The restored cluster was backed up, and the first snapshot was restored again. The copy was erased at once.

**Cause.** The collector knew an inherited version only after it had set it aside, later in the same pass. A later version stood in only for a deleted one. And the shares that later snapshots show as ended were ended before the copies got their 14 days. A snapshot in which those days had begun did not get them anew either.

**Fix.** The collector asks whether the version has an heir. Any later version that the user can read will do. A restore gives every such copy its days before it ends any share.

**Test.** `test_after_a_restore_a_filtered_version_returns_with_a_share_of_a_later_one` in `tests/ledger/test_versions.py`, and `test_a_second_restore_gives_a_filtered_cohort_its_time_again` in `tests/backup/test_accepting.py`.

**Cost.** A copy whose share the owner really ended after the snapshot stays hidden for 14 days too, before it is erased.
