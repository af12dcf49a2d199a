# N2919: After damage was accepted, a row with a lost long value stops every backup and erasure

Status: fixed. Found by a testing model.

**How it showed.** With the first fix of [N2901](N2901-a-suspicion-is-final.md), which was never released, the lost block held a part of one cohort's labels.

**Cause.** PostgreSQL keeps long values in a table of their own, so the row outlived its value, and every reading of the whole table failed.

**Fix.** `accept-loss` reads each row, and drops those that cannot be read. They then count as lost with the block.

**Test.** `test_a_row_whose_long_value_was_lost_goes_and_the_others_can_be_dumped` in `tests/ops/test_second_looks.py`.
