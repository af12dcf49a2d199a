# N203: In a nearly full store, a job with a minimum can fail if its first tiles mislead

Status: open. Found by the review.

**How it showed.** On a real ledger, two answers grew side by side that each had two thirds of their bytes in the last tile. Either alone would have fitted. Each then held room that the other needed, and one job failed with "does not fit" (P33). A job that lacks room also fails if its first tiles suggest an answer larger than any table may be.
If a large cohort is uploaded while two answers grow, and stays, both can wait for the room that the other holds, until one is cancelled or room is made.
And a job that yields to another gives up its reservation, so it can wait although its answer would have fitted that.
Letting it keep the reservation brings the first case back more often.

**Cause.** An answer's size is estimated from its tiles so far ([N155](N155-a-second-sparse-job-fails-for-room.md)), and a job that waits keeps those tiles.

**Fix.** None is made. The job would have to give its tiles up and begin again. That frees no room unless they are deleted from the store. But a tile's key is its job's ID and its digest, so a deletion that arrives late could remove the same tile of the second try. The second try needs another prefix, and so a table that is not named after its job.

**Test.** `tests/cases/late_growth_fails_a_sparse_job.py`, which is expected to fail, also with `upload` and `yield`.

**For users.** In a nearly full store, a job with a minimum can fail with "does not fit" if the pairs that reach it are spread very unevenly over the samples. Nothing is lost; submit it again when there is more room. If two such jobs both wait for room, cancel one.
