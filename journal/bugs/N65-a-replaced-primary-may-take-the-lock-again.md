# N65: A replaced primary may take the lock again without an election

Status: fixed. Found by a testing model.

**How it showed.** By reading; no loss was seen. Patroni lets a PostgreSQL that still runs as a primary take a free lock without `pre_promote`, unless etcd already has the history of a later timeline.
A standby would then follow it, or replace its own newer data by a copy of it. With only its Patroni frozen, a replaced primary ran on until its supervisor took it for a stalled standby, which takes half a minute.

**Cause.** The supervisor ended a primary only when its own lease had expired, and noticed that up to a second after a thaw.

**Fix.** It kills a primary as soon as etcd has the claim of a later timeline ([L13](L13-two-primaries-take-one-timeline.md)), which is made before any successor is promoted.
After a thaw of the whole node that is still a race, between the supervisor's next poll and Patroni's taking the lock and a standby's following it. To lose it does harm only if the successor has failed within about a second of its promotion, or etcd has forgotten it.
Patroni has no hook between a running primary and a free lock. Writing the successor's timeline into its history beforehand would bar every other node if that successor then failed, so the race was left.
By reading, it no longer loses anything in silence. Whichever side is given up lacks a [mark](../marks.md) of the other's confirmed changes, so the service stops and says so, and the disks that have them are not overwritten (N96). Nobody has lost this race on running nodes.

**Cost.** The primary's supervisor reads one more prefix from etcd twice a second.

**Test.** `test_a_replaced_primary_is_ended_even_while_its_patroni_is_frozen` in `tests/ops/postgres_ha/test_failover.py`.

[N1167](N1167-a-thawed-primary-takes-a-free-lock.md) closes the race.
