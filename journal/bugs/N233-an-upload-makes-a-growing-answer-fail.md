# N233: An upload that comes and goes makes one of two growing answers fail

Status: fixed. Found by a testing model.

**How it showed.** Two jobs with a minimum were growing evenly, and could have ended one after the other. A third user's upload took some of the room for a while, and one job failed with "does not fit" (P33). On a real ledger that happened in 19 of 70 random cases.

**Cause.** The room still to be written was reckoned from the share of tiles that remain. But such a job's reservation grows with its tiles, and so has mostly been written. It was counted twice, and [N155](N155-a-second-sparse-job-fails-for-room.md)'s test for jobs that wait for each other fired too early. Also, the larger answer went on, though the other might need less to end.

**Fix.** For a job with a minimum, what is unwritten is its reservation less its tiles. The answer that needs less beyond its tiles goes on. The first version counted room that was only reserved as if it were filled, and a testing model showed that this failed a job that had ended before; `test_room_that_is_only_reserved_puts_no_answer_ahead` has that case. None of the 70 cases fails now, with a store of a given size or a measured one. If the upload stays, both jobs can still wait for each other; that is a case of [N203](N203-misleading-first-tiles-fail-a-sparse-job.md).

**Cost.** Reckoning the free room of a measured store sums the tiles of the running jobs that have a minimum. That was not timed.

**Test.** `test_two_answers_that_an_upload_crowds_for_a_while_both_end` in `tests/ledger/test_growing_answers.py`. Six of its eight cases fail without the fix. It passed 10 runs of 10, three of them on two busy cores. In the testing model's case on a real cluster, both jobs now ended (one run).
