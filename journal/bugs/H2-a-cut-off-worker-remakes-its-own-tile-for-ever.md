# H2: A cut-off worker remakes its own tile for ever

Status: fixed. Found by a reviewing model.

**How it showed.** Jobs of the default code never ended while a worker could not reach the others, and gave no reason.

**Cause.** Its checkers could not fetch its tile, so they were marked as late and as having failed. The maker stayed prompt and blameless, and was chosen to make the tile again.

**Fix.** The failure counts against the source too, both for the link ([H1](H1-a-cut-off-machine-stops-a-textbook-job.md)) and for the choice of the next maker ([H3](H3-one-hanging-disk-stops-jobs.md)).

**Cost.** As for those.

**Test.** `test_a_cut_off_worker_does_not_remake_its_own_tile_for_ever` in `tests/scheduling/test_half_alive.py`. On a real cluster with one of three workers cut off, all eight jobs ended.
