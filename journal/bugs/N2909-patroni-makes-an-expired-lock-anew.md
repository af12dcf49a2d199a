# N2909: A Patroni that was frozen just before renewing its lock makes it anew

Status: fixed. Found by a testing model.

**How it showed.** It was what remained of [N1167](N1167-a-thawed-primary-takes-a-free-lock.md), and was shown with Patroni's own client on a real etcd.

**Cause.** If its lease has expired, Patroni's renewal falls back on creating the lock. So a former primary could lead again without an election.

**Fix.** `elected_only.py` drops that fallback. The renewal then fails, and the node stands by.

**Test.** `test_a_lock_that_has_expired_since_it_was_read_is_not_made_anew` in `tests/ops/postgres_ha/test_failover.py`.
