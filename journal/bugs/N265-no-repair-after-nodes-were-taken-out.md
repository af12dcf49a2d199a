# N265: A dead store node's copies are never made again once others were taken out

Status: fixed. Found by a testing model.

**How it showed.** Two of six store nodes were taken out as documented, and one of the other four was killed. 80 s later, with `store.repair_after_s` at 10, 183 copies were still missing.

**Cause.** Those nodes stay in Ceph's map, and Ceph marks no OSD out while under three quarters of all are in.

**Fix.** With more than three store nodes, `mon_osd_min_in_ratio` is 0.

**Cost.** Ceph may now give up on more than a quarter of the nodes. kinmul still forbids that whenever the others may lack the room.

**Test.** `test_lost_copies_return_by_themselves_and_surplus_ones_go` in `tests/store/test_catching_up.py` now has two such nodes in the map. It failed without the fix, and passed 20 runs with it, three of them on two busy cores.
Two more runs failed at the last step, and the fix was undone for a while. Both had been sent SIGINT by the script that timed them. Two runs that were interrupted so on purpose failed too, at an earlier step, since the signal reaches the test's own programs.
In the testing model's case the copies are now made again after 22 s.
