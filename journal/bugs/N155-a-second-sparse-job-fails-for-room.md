# N155: Of two jobs with a minimum that outgrow the store together, one fails

Status: fixed. Found by a testing model.

**How it showed.** Two kinship answers of 29 MB each grew side by side in a store of 40 MB. One job ended, and the other failed with "does not fit" (P33).

**Cause.** Since [N149](N149-a-sparse-answer-fails-for-others-data.md) a job whose answer outgrows its room waits, and keeps the room that it has. Two could wait for each other for ever, so only one was allowed to.

**Fix.** A job that will not fit at its rate so far stops at once if another answer is growing too, and that one needs less to end (since [N233](N233-an-upload-makes-a-growing-answer-fail.md)), or waits for room (`_RIVAL` in `ledger/ownership.py`). It gives back the room that it has not filled, and goes on when it fits or the other has ended. Any number may wait. No tile is given up, so a table is still made in one try. Answers whose first tiles mislead are left, as [N203](N203-misleading-first-tiles-fail-a-sparse-job.md).

**Cost.** A migration, `153_answers_yield.sql`, and two more statements in each commit. In a store that is short of room, a job whose first tiles are its densest may wait for another although both would have fitted.

**Test.** `tests/ledger/test_growing_answers.py`, of which 14 cases of 16 failed without the fix. `test_a_sparse_answer_waits_for_the_room_that_others_have_taken` in `tests/ledger/test_admission.py` demanded the second job's failure, and now demands that it waits. On a real cluster, both jobs of the first case ended in 5 runs of 5. The new tests passed 10 runs of 10, three of them on two busy cores.
