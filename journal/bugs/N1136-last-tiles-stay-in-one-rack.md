# N1136: If the other racks have only a worker or two, a job may not be done until the store is back

Status: open. Found by a testing model.

**How it shows.** In the simulator, up to 4% of a job's tiles have both copies in one rack. Those count only once they are archived, so the job waits while the store is down, and says so (P51). Nothing is lost.

**Cause.** A job never waits for so few workers that all may have stalled, so a checker in the maker's rack can be first. This is what [N1127](N1127-a-textbook-tile-stays-in-one-rack.md) left.

**Not tried yet.** Copying a checked tile to another rack.

**Test.** `tests/open_bugs/test_long_waits.py`.
