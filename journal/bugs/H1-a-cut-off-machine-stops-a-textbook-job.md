# H1: A cut-off machine stops a textbook job

Status: open. Found by the review.

**How it showed.** A textbook job makes no tile while one machine is cut off from the other workers, although its code can spare them (P3, in the brief's own words).

**Cause.** The cut-off machine gets every check, and is preferred as decoder: `scheduling/tiles.py`, `judging.py`.

**Fix.** None has been tried yet. The review suggests this: Pass over whoever failed at this tile; count a source that sound machines find silent as down.

**Test.** `tests/cases/cut_off_machine_stops_textbook_code.py`, which is expected to fail.

**For users.** A job makes no progress while one machine cannot reach the other workers. Stop that machine's workers.
