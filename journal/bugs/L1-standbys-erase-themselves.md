# L1: Both standbys erase themselves

Status: fixed. Found by a reviewing model.

**How it showed.** The primary answered small queries while its log did not reach the standbys, over a link that lost large packets or
because their disks were full. After 30 s each standby deleted its data in order to copy it anew. The loss of the primary's disk then lost the whole ledger.

**Cause.** The supervisor deleted before it copied. So did Patroni after a failed `pg_rewind`, and `pg_rewind` itself overwrites
the only copy that a node has.

**Fix.** Only the supervisor replaces data (`ops/postgres_ha/copying.py`). It stops PostgreSQL, so that the node acknowledges nothing that the copy could lack,
and has `pg_basebackup` write and sync a draft folder. If the source is still the leader in etcd, the draft is renamed to `replacement`, and then to `data`. A start
finishes a swap that was cut short. If the copy fails, stalls for two minutes, or its source is deposed, the node goes on with the data that it had. No copy is begun unless it fits.
Patroni no longer rewinds, copies or removes anything. A former primary whose log has diverged is recognised from the primary's timeline history, and copied in the same way.
PostgreSQL does not start beside the history file of a timeline that it cannot follow, so such files are removed before a start; otherwise that node could not vote after a failed copy.

**Cost.** A ledger node needs room for a second copy of the databases. Without it the node stays behind, and its log says how much it needs. A former primary with unconfirmed log
now fetches the whole ledger, where `pg_rewind` fetched the changed blocks and the log, so a large ledger is without a spare node for longer after such a failover. That was not timed.
A node's folder may now hold `draft-*` and `replacement`.

**Test.** In `tests/ops/postgres_ha/test_copying.py`, `test_the_primarys_disk_may_be_lost_while_both_standbys_copy_it`,
`test_a_former_primary_still_votes_after_a_copy_that_failed` and `test_a_swap_that_was_cut_short_is_finished`.
Repeated on a loaded machine, the first passed 10 times of 10, three of them on two busy cores. The second passed 8 times of 9, two of them on two busy cores; its failure is [N35](N35-a-diverged-standby-never-votes.md).
