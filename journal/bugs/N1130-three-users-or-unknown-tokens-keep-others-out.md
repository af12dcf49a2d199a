# N1130: Three users together, or a flood of unknown tokens, keep others out of a coordinator

Status: fixed. Found by a reviewing model.

**How it showed.** By reading, and then in tests. Three users' 6,144 open requests got everybody else a 503. Four users' connections took all descriptors. A user's first request queued with all unknown tokens (P36).

**Cause.** Each user was bounded, but nothing was kept for the others. A token's holder was learnt only by its first use.

**Fix.** Each user keeps a small share of the requests, their bytes and the connections, however much the others hold. An unknown token makes the coordinator list the real ones, once a second at most. That list decides only where a request queues.

**Test.** The last of `tests/api/test_budgets.py` and of `tests/api/test_route_limits.py`, and `tests/net/test_many_users.py`.
