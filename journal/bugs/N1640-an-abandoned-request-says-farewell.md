# N1640: A request that is given up sends a paused worker 24 more bytes

Status: fixed. Found by the suite.

**How it showed.** `test_nothing_piles_up…` in `tests/coordinator/test_stragglers.py` found 24 unexpected bytes on a connection, in one run of three. The log of that run has three offers to the worker just after it was paused.
The 412 bytes of [N1137](N1137-tests-of-stalls-were-weakened.md) are probably such an offer and these 24.

**Cause.** Since workers speak TLS, a connection is closed in good order. That sends a last message, and keeps the socket for up to 30 s while the peer does not answer it.

**Fix.** `HttpClient` aborts every connection that it closes, also an idle one. HTTP's own lengths already show whether a message is whole. A coordinator's WebSocket to each worker is as before.

**Since then,** chunks, pieces and segments go by `BulkClient`, whose library cannot be kept from sending those 24 bytes when a request is given up. It closes the socket at once, and never closes an idle one, so nothing piles up (`tests/net/test_bulk.py`).

**Cost.** aiohttp has no option for this, so a private attribute of its connector is set. The test would notice if that went.

**Test.** `test_a_connection_to_a_frozen_peer_ends_without_another_byte` in `tests/net/test_http.py`. The first test is unchanged, and its repeats are under [R1425](R1425-a-worker-that-is-down-gets-requests-for-chunks.md).
