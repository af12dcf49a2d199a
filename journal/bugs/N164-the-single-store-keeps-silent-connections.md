# N164: The single store never ends a silent connection

Status: fixed. Found by a testing model, in the fix of N17.

**How it showed.** A signed upload that stopped half-way kept its connection, and the one to the gateway behind it.

**Cause.** Nothing ended such a connection on SeaweedFS's private socket, to which [N17](N17-anonymous-connections-are-unbounded.md) moved all callers. Its TCP port has an idle timeout of 120 s, but was not seen to end one either, so this may be older than N17.

**Fix.** The process before it ends a connection on which nothing has moved, in either direction, for 150 to 180 s. That was seen only with a shorter tick, and not on a cluster.

**Cost.** One timer for each connection.

**Test.** `test_an_upload_that_falls_silent_is_ended_at_both_sides` in `tests/store/test_front.py`.
