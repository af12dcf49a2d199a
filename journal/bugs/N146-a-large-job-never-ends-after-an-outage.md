# N146: A large job never ends if the ledger was away as it ran

Status: fixed. Found by a testing model.

**How it showed.** The workers made 60,000 tiles while the ledger was down. When it was back, every commit timed out and was rolled back, and the job stayed `running`.

**Cause.** The owner sent all the tiles since its last commit in one call, which has 5 s (`coordinator/owned.py`).

**Fix.** It commits what has piled up in parts of 2,000 tiles and 20,000 rows of the timeline. The count of stripes that are done moves on only when it has caught up.

**Cost.** None is known.

**Test.** `test_what_piled_up_while_the_ledger_was_away_is_committed_in_calls_that_meet_their_deadline` in `tests/coordinator/test_owned.py`, which failed without the fix. It passed 10 runs of 10 on a busy machine, none of them on two pinned cores. The first case was replayed twice after the fix, with 140,000 tiles made during the outage, and the job went on both times. The second replay also waited until the owner had caught up: that took under 20 s, and `stripes_done` then went from 340 to 38,304. Neither ran the job to its end.
