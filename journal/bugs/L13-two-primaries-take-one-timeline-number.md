# L13: Two primaries take one timeline number

Status: open. Found by the review.

**How it showed.** Two primaries take one timeline number, and confirmed commits go although no disk was lost.

**Cause.** `ledger/positions.py`, `promotion.py`.

**Fix.** None has been tried yet. The review suggests this: Record the number on a majority before promoting.

**Test.** `tests/cases/same_timeline_twice.py`, which is expected to fail.

**For users.** Confirmed commits can vanish after two failovers in quick succession. Let all three ledger nodes be `ready` before you stop another.
