# N70: One machine with a slow link stops jobs

Status: fixed. Found by a testing model.

**How it showed.** In the simulator, a job never ended if one machine's link carried only a trickle, and its report named a sound checker as hung. A source whose pieces were always gone could also remake its own tile without end.

**Cause.** A fetch counted against its source only after a silence. A task that was given up as hung was held against its own worker alone, and the next began the same fetch again.

**Fix.** Once a piece has begun to come, it may take ten of the task's timeouts, up to 90 s, and a second for each megabyte. Then its source counts as silent. A piece that is gone is a strike against its maker. Holding a hung task against its sources was tried too. In the simulator it blamed sound links, and kept jobs with many hung checkers from ending. A source that says for ever that a finished piece is coming became [N123](N123-a-source-that-says-coming-for-ever.md).

**Cost.** A job may lose 30 s or more to each round of such fetches.

**Test.** `tests/worker/test_trickle.py`, and the two tests of a source in `tests/scheduling/test_half_alive.py`.
