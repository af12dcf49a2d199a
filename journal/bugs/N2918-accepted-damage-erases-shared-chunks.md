# N2918: After damage was accepted, a surviving cohort's first batch is erased

Status: fixed. Found by a testing model.

**How it showed.** With the first fix of [N2901](N2901-a-suspicion-is-final.md), which was never released, the row of a grown cohort's first version was lost. `accept-loss` took its chunks for unknown, though the newest version reads them.

**Cause.** No foreign key leads from a version to its predecessors, or from a view to its parent.

**Fix.** Each such row comes back as a deleted cohort, which the collector keeps for as long as it is read. A reviewing model then saw that a version with both a view and an heir came back without its lineage, and so went with the view. That is mended too.

**What remains.** The lost version's digest is not known, so a backup cannot list its chunks. It names that version as lost, and exits with 1, until the cohort has been uploaded again.

**Test.** `test_the_chunks_of_a_version_whose_row_was_lost_stay_until_its_heir_goes` in `tests/ledger/test_versions.py`.
