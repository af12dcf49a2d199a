# T2: The history test excuses too much

Status: open. Found by the review.

**What is known.** The history test excuses every stall while any ledger's disk is full (`tests/history/stalls.py`), which was added after a failing run and hides H4. Any fault excuses `Unavailable`, and one worker is always frozen, so that check cannot fire (`promises.py`). Any two struck workers excuse falling stripes.

**Fix.** None has been tried yet. It is a fault of the tests, and users see nothing of it.
