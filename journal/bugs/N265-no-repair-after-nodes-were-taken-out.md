# N265: A dead store node's copies are never made again once others were taken out

Status: fixed. Found by a tester.

**How it showed.** Two of six store nodes were taken out as documented, and one of the other four was killed. 80 s later, with `store.repair_after_s` at 10, 183 copies were still missing.

**Cause.** Those nodes stay in Ceph's map, and Ceph marks no OSD out while under three quarters of all are in.

**Fix.** With more than three store nodes, `mon_osd_min_in_ratio` is 0.

**Cost.** Ceph may now give up on more than a quarter of the nodes. kinmul still forbids that whenever the others may lack the room.

**Test.** `test_lost_copies_return_by_themselves_and_surplus_ones_go` in `tests/store/test_catching_up.py` now has two such nodes in the map. It failed without the fix, and has passed 4 times of 4 with it; two more runs were stopped for want of time. The tester's case was not played again.
