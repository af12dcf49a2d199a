# H7: A short pause of a head restarts jobs

Status: open. Found by the review.

**How it showed.** A head that pauses for 3 s makes a sound owner restart its jobs. With H1, this probably explains the 16 x 16 jobs that took 26 minutes.

**Cause.** `coordinator/runner.py`.

**Fix.** None has been tried yet. The review suggests this: Wait for lasting silence; do not claim one's own jobs.

**Test.** `tests/cases/short_pause_restarts_jobs.py`, which is expected to fail.

**For users.** Jobs lose their unfinished work when a head pauses for 3 s. Give the head cores of its own.
