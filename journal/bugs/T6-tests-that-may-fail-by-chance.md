# T6: Tests that may fail by chance

Status: open. Found by the review.

**What is known.** By reading; those tried did not fail in up to four runs under load. Exact epochs in `test_blame`, `test_changing_pool`, `test_submissions` and `test_surviving` (H7 can break them). Nobody thought slow in `test_parity`. All workers live at once in `test_holding`, `test_common_bug` and `test_up`. Things that vanish in `test_rejoining`, `store/test_access`, `test_limits` and `test_drills`.

**Fix.** None has been tried yet. It is a fault of the tests, and users see nothing of it.
