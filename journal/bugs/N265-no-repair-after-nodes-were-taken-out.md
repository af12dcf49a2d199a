# N265: A dead store node's copies are never made again once others were taken out

Status: open. Found by a tester.

**How it showed.** Two of six store nodes were taken out as documented, and one of the other four was killed. 80 s later, with `store.repair_after_s` at 10, 183 copies were still missing.

**Cause.** Those nodes stay in Ceph's map, and Ceph marks no OSD out while under three quarters of all are in.

**Fix.** One was tried and undone: `mon_osd_min_in_ratio = 0` with more than three store nodes. `test_lost_copies_return_by_themselves_and_surplus_ones_go`, given two such nodes in the map, got no repair without it, and got one in all 6 runs with it.
But 2 of those failed at the last step, since surplus copies had not left the disks after 120 s. The script that repeated the test was interrupted during both. It is not known whether that, the setting or the added nodes were the cause.

**Test.** `tests/cases/no_repair_after_nodes_were_taken_out.py`, which is expected to fail.

**For users.** Once more than a quarter of all the store nodes that a cluster has ever had were taken out, Ceph does not replace a dead node's copies by itself. Start that node again soon, on an empty folder if its disk is lost.
