# N31: A PostgreSQL that hides warnings has an unreplicated commit confirmed

Status: fixed. Found by a reviewing model.

**How it showed.** On a server with `client_min_messages = error` and an absent synchronous standby, a commit's wait for the standby was cancelled, and the ledger's call returned as if the standby had it. A failover would then lose what was confirmed.

**Cause.** PostgreSQL reports such a commit as a success, with a warning. `connect.confirm` listens for that warning, and the server did not send it.

**Fix.** Every connection sets `client_min_messages` to PostgreSQL's default.

**Cost.** None.

**Test.** `test_a_cancelled_wait_for_a_standby_is_noticed_where_warnings_are_hidden` in `tests/ledger/test_own_postgresql.py`.
