# H18: A ledger's orphaned PostgreSQL keeps its node from starting

Status: open. Found by the review.

**How it showed.** After a ledger's supervisor and Patroni are killed together, its PostgreSQL runs on, and the node never starts again.

**Cause.** `ops/postgres.py`.

**Fix.** None has been tried yet. The review suggests this: End the node's own earlier server with SIGQUIT.

**Test.** `tests/cases/orphaned_postgresql.py`, which is expected to fail.

**For users.** The node never starts after its supervisor and Patroni were killed together. End that PostgreSQL with SIGQUIT; systemd does so by itself.
