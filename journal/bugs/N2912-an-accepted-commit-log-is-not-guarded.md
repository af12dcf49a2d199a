# N2912: After a damaged commit log was accepted, later damage to it passes unseen

Status: fixed. Found by a testing model.

**How it showed.** With the first fix of [N2901](N2901-a-suspicion-is-final.md), which was never released, the same block was blanked a second time, and the ledger served.

**Cause.** The excuse named a whole segment of a million transactions, and stood for ever.

**Fix.** Accepting writes back what the copy and the log know, and makes a new copy, so it needs no excuse. A table's excuse names its index's file, and so ends when the indexes are rebuilt.

**Test.** `test_an_accepted_commit_log_gets_its_outcomes_back_and_is_guarded_again` in `tests/ops/test_second_looks.py`.
