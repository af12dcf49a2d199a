# N1136: If the other racks have only a worker or two, a job may not be done until the store is back

Status: fixed. Found by a testing model.

**How it showed.** In the simulator, up to 4% of a job's tiles had both copies in one rack. Those counted only once they were archived, so the job waited while the store was down (P51). On real nodes, so did a job that was
computed while the other rack was away, also after that rack had returned. Nothing was lost.

**Cause.** A job never waits for so few workers that all may have stalled, so a checker in the maker's rack can be first. This is what [N1127](N1127-a-textbook-tile-stays-in-one-rack.md) left.

**Fix.** Once an archiver has got nowhere for 5 s, it has each such segment of a computed job copied to a worker in another rack, which tests its hash and syncs it. The ledger adds that holder, and the job is done
(`coordinator/second_racks.py`). Waiting for the other rack's checker was rejected: one stalled worker would then cost a timeout, also while the store is well.

**Cost.** None while the store takes tiles. Otherwise a third copy, and a query a second. A worker of an earlier version refuses the new call, and the job then waits as before.

**Test.** The last of `tests/archive/test_racks.py`, which timed out without the fix; `tests/archive/test_holding.py`; `test_only_a_copy_of_that_very_segment...` in `tests/ledger/test_archive.py`.
The simulator's expected failure is gone, since the scheduler still accepts such a tile.
The test on real nodes passed all twelve repeats, two of them on two busy cores.
