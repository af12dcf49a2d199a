# L12: A stale standby is promoted after two ledger disks are lost

Status: fixed. Found by a reviewing model.

**How it showed.** One standby was down while twenty users were added and a token was revoked. The other two nodes came back on empty folders, or on old ones.
The stale standby was promoted, the users were gone, the token worked again, and `doctor` found nothing.

**Cause.** An election took any three voters for enough. That is right only while at most one of them has forgotten.

**Fix.** The candidate waits (`ops/postgres_ha/losses.py`) if too few voters hold data to meet every majority, or if the best of them is behind a position that the primary had confirmed.
The primary writes that position to etcd, and every node keeps it in the marker beside its folder, for when etcd forgets it. `doctor` says what is missing. The operator puts a disk back, or runs
`kinmul accept-loss`, whose word holds only until a ledger node restarts. A ledger that is new, or whose loss was accepted, has one copy for a moment; the file `only-copy` lets that node be elected again until another has data.

Old disks go unnoticed here where every witness is equally old: if they lack only what came after the last position that was recorded, or if etcd was lost and the markers went back too.

**Cost.** After two lost disks the service waits for the operator even if the third lacks nothing, since no node can know that. The primary writes to etcd two or three times a second, and each node syncs its marker once a second.
The marker of a replicated ledger node has a new line, `count`.

**Test.** In `tests/ops/postgres_ha/`: `test_the_last_copy_refills_the_others_only_on_the_operators_word`, `test_two_old_disks_and_a_stale_one_are_recognised_even_after_a_power_cut`, and the rule itself in `test_promotion.py`.

Four earlier tests lose two disks and expected the service to go on by itself. The first of those above is one. It, `test_a_refusal_does_not_outlast_the_return_of_a_disk` and `test_they_do_not_wait_for_a_timeline_that_no_disk_holds`
now require that it waits, and accept the loss. `test_timelines.py` clears the markers' positions instead, so that it still depends on the claims alone.

The first test was seen to fail without the fix and passed twice with it, and the other tests with nodes passed once each, on a loaded machine. They have not been repeated ten times.
