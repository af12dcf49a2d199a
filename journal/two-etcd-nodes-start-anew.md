# Any two etcd nodes can start a new cluster

This replaces the rule in [etcd never starts from its disk](etcd-forgets-its-disk.md) that a new cluster needs all three nodes.

**The problem.** `make test` once failed in `test_the_primary_is_replaced_and_rejoins_while_the_first_etcd_node_stays_dead`: both
standbys stayed read-only for 150 s. No logs were left, so failed tests now keep them (`tests/logs.py`). With eight copies of the test's file
side by side, 11 of 32 runs failed, nine of them in that test with the same message.

**The cause.** In all 11 failures `etcd-0` was dead, `etcd-1` was waiting to be admitted, and `etcd-2` was alone in a
cluster without a majority. The test before had killed two etcd nodes and started them again. The fixture then took the cluster for healthy too early: the primary
still took writes, since Patroni had not yet given up on etcd, and `etcd-2` still listed three voters, since that list is read without a majority.
So the next test killed `etcd-0` before it had rejoined.

It was therefore a restart and a loss, not one loss. But two of three nodes were running, and would have waited for the third for ever. One dead machine and
one later restart of an etcd node would do the same to an operator. We left the fixture as it is and changed the system.

Our first guesses, from reading, were Patroni's fixed list of etcd hosts, its cache of etcd's keys, and a standby that was still suspect. The logs showed none of them.

## Options

1. *Make the fixture wait for a healthy etcd.* It hides the fault. Not built.
2. *Let a member start from its disk when there is no majority.* An old disk and a lagging one could elect each other. Not built.
3. *Let any one node found a cluster once a second is waiting.* A cluster of one voter works alone, so a partition could leave two working clusters. Not built.
4. **Two waiting nodes found a cluster of two, and the third joins as a learner.** Chosen. Every cluster then needs at least two votes, and a node
   never returns to a cluster that it left, so no two clusters can work at once. Each waiting node shows a nonce, and the nonces are the new cluster's token.

A member now leaves after five failed reads through itself, about 10 s, whatever the others say. That also brings back a member that slept through the founding.

**What failed first.** The first draft made founders of all who were waiting. If one of three was late, etcd called itself version 3.0 for some seconds, and Patroni
chose the wrong API and exited (1 of 6 runs). Now there are exactly two founders, and Patroni and learners wait for the version.
The second draft let a node start the cluster that it had proposed before its partner accepted. When two proposals crossed, that node sat outside for 10 s, which
`test_ports.py` noticed once. It now waits for the answer.

The same six runs showed an older bug. A new primary was killed 50 ms after its promotion, while a standby was fetching the current WAL segment again under the
new timeline's name. The partial copy hid the whole one, and PostgreSQL panicked when that standby was promoted, and at each start after it. The promotion
script now stops the candidate's stream and removes such segments.

**The result.** The file passed 52 times in a row on the final code, 13 copies side by side on ten cores, on a machine of 32 at a load of 39 to 77.

**The price.** A new etcd cluster always makes the ledger elect its primary again, and that can now happen while a third etcd node is merely frozen.
