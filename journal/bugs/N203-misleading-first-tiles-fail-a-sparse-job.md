# N203: In a nearly full store, a job with a minimum can fail if its first tiles mislead

Status: fixed. Found by a reviewing model.

**How it showed.** On a real ledger, two answers grew side by side that each had two thirds of their bytes in the last tile. Either alone would have fitted. Each then held room that the other needed, and one job failed with "does not fit" (P33). A job that lacks room also fails if its first tiles suggest an answer larger than any table may be.
If a large cohort is uploaded while two answers grow, and stays, both can wait for the room that the other holds, until one is cancelled or room is made.
And a job that yields to another gives up its reservation, so it can wait although its answer would have fitted that.
Letting it keep the reservation brings the first case back more often.

**Cause.** An answer's size is estimated from its tiles so far ([N155](N155-a-second-sparse-job-fails-for-room.md)), and a job that waits keeps those tiles.

**Fix.** Nothing is estimated any more, and no job yields. A job asks for a larger budget when it needs one, and stops if it gets none. If stopped jobs hold the room that one of them needs, the others give everything back and start again, under a table name that was never deleted ([room as budgets](../room-as-budgets.md)). A job fails only when the bytes that it has really made exceed the largest table, or its user's quota.

**Cost.** A job that starts again repeats its work, and an answer that can never fit is failed later than before.

**Test.** `tests/ledger/test_growing_answers.py` has the three cases, and `tests/budgets/test_simulated.py` random ones.
