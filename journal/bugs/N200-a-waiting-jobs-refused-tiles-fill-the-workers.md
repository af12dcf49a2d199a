# N200: The refused tiles of a job that waits for room stay on the workers

Status: fixed. Found by a reviewing model.

**How it showed.** By reading, and then on a real ledger: the workers were told to keep every tile of a job that waits for room. Those that it had not committed count against `worker.tile_bytes`, which all jobs share, and so also the job that it waits for. No stall was seen on a cluster.

**Cause.** Only a job's owner releases the tiles of earlier epochs, and a job that waits has no owner ([N149](N149-a-sparse-answer-fails-for-others-data.md)).

**Fix.** Once its committed tiles are archived, the workers drop all that they hold for it (`needed` in `ledger/archive.py`).

**Cost.** None is known. Those tiles were computed again in any case.

**Test.** `test_workers_need_not_keep_the_refused_tiles_of_a_job_that_waits` in `tests/ledger/test_growing_answers.py`, which failed without the fix. The new test passed 10 runs of 10, three of them on two busy cores.
