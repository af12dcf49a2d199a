# N123: A source that says for ever that a piece is coming stalls a job

Status: fixed. Found by a testing model.

**How it showed.** In the simulator, a job never ended if one machine answered every request for a finished piece with "ask again". One that always said "gone" had been mended with [N70](N70-a-slow-link-stops-jobs.md).

**Cause.** A reader waited for as long as it was told to, since a check is handed out before its tile exists. It was then given up as hung, and the next reader took its place.

**Fix.** A reader reports after 40 s that a piece is still coming. If the owner has known it to be finished for 20 s, it counts as gone, and its maker as hung. Otherwise the task is handed out again, and counts against nobody. Both kinds of source are now among the simulator's lasting faults.

**Cost.** A check that waits for a late product is handed out anew every 40 s. With 23 of 25 such sources, simulated jobs took up to 737 s.

**Test.** `test_a_job_ends_though_most_sources_keep_their_pieces` in `tests/scheduling/test_half_alive.py`, which fails without the fix in `tests/test_safeguards.py`, the test after it, and one in `tests/worker/test_trickle.py`.
