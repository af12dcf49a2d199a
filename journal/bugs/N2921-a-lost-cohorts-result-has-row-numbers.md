# N2921: After damage was accepted, a lost cohort's result has row numbers for its sample IDs

Status: open. Found by a testing model.

**How it showed.** The only ledger lost the block with a cohort's row, and the operator accepted that. A `.kin0` of that cohort was then saved with 0 and 1 in place of `patient0` and `patient1`, and without an error. Its values were right.
With numeric IDs, that names other people. It was seen once, and without a control.

**Cause.** The fix of [N2917](N2917-backups-after-accepted-damage-do-not-restore.md) gives the lost cohort a row without labels, which reads as that of a cohort that never had IDs.

**What a fix needs.** The row must say that its labels are lost, and a reader must then be refused anything that names samples. Deleting those results would be simpler, but their values are sound. Neither has been tried.

**Leads of the same reading,** none of which was run: a full store may stop `accept-loss` at `lost_packs.unpack`, and so may a missing table file or a lost block of `marks`. Nobody has tried a lost block of `segments`, or the lost parent of a view.

**Test.** The expected failure in `tests/backup/test_accepting.py`.
