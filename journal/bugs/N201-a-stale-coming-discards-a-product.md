# N201: A stale report that a product is coming discards it

Status: fixed. Found by a testing model.

**How it showed.** By reading, and then in the simulator: a product was made 45 s after its checkers began to wait, and their reports of the 40th second reached the owner in the 70th. The sound product was thrown away, and its maker counted as hung. A reader that was paused just before it read "ask again" also reported that at once when it woke.

**Cause.** The owner compared the product's age with the time at which the report arrived ([N123](N123-a-source-that-says-coming-for-ever.md)).

**Fix.** A reader reports only the answer to a request that it sent after its 40 s had passed (`worker/peers.py`). The owner blames the maker only if the product was finished within 20 s of the task's being handed out (`scheduling/judging.py`). So the product existed when the reader last asked, however long the report took.

**Cost.** A reader waits a second longer. If it began its task late, a source that really withholds a piece may be found out one round of 40 s later.

**Test.** `test_a_late_report_that_a_product_was_coming_counts_against_nobody` in `tests/scheduling/test_half_alive.py`, and `test_a_reader_that_was_paused_asks_again_before_it_says_that_a_piece_is_coming` in `tests/worker/test_trickle.py`. Both failed without the fix. The second passed 10 runs of 10, three of them on two busy cores. The first depends only on its seed.
