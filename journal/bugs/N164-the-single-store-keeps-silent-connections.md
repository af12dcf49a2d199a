# N164: The single store never ends a silent connection

Status: fixed. Found by a tester, in the fix of N17.

**How it showed.** A signed upload that stopped half-way kept its connection, and the one to the gateway behind it.

**Cause.** SeaweedFS ends a connection after 120 s of silence only on its TCP port, and [N17](N17-anonymous-connections-are-unbounded.md) moved all callers to its private socket.

**Fix.** The process before it ends a connection on which nothing has moved, in either direction, for 120 to 150 s.

**Cost.** One timer for each connection.

**Test.** `test_an_upload_that_falls_silent_is_ended_at_both_sides` in `tests/store/test_front.py`.
