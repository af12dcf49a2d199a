# H18: A ledger node never starts again beside its orphaned PostgreSQL

Status: fixed. Found by a reviewing model.

**How it showed.** After a ledger's supervisor and Patroni were killed together, its PostgreSQL ran on. Each start of the node waited 60 s for it to end, and exited.

**Cause.** Patroni detaches PostgreSQL, so it gets no signal when they die, and a starting node only waited for it.

**Fix.** The node, which holds the lock on its folder, sends SIGQUIT to the process named in `postmaster.pid` if that is a `postgres` working in its own data folder, and wakes it if it is frozen.

**Cost.** That PostgreSQL recovers as after a crash.

**Test.** `test_a_node_ends_the_postgresql_that_outlived_its_supervisor_and_patroni` in `tests/ops/postgres_ha/test_failover.py`.
It fails without the fix. Repeated on a loaded machine, it passed 9 times of 9, three of them on two busy cores.
