# N2180: A slow but steady reader is cut off again and again

Status: fixed. Found by a testing model.

**How it showed.** On a link of 400 kB/s a table of 32 MB took 131 s instead of 79, and on one of 300 kB/s it was still unread after 158 s. No entry was wrong.

**Cause.** There were two. A gateway gave up on a reply whose next mebibyte had not left within 30 s, and eight streams on such a link each get less than that.
The client also took every request for late, so it added a backup every ten seconds, which fetched the same bytes over the same link until one of the two ended.

**Fix.** A server now gives up only when the reader's system has acknowledged no byte for 30 s (`net/http.py`). Of two attempts at one bundle, the one that is
behind withdraws after any second in which it was not twice as fast as the other (`Race` in `client/transport/transfer.py`). A backup still wins against a slow or frozen gateway.

At 300 kB/s the table is now read after 114 s, and the link carries 1.07 times its bytes (one run).

**Rejected.** A smaller slice would only move the threshold, since the system's buffers accept more only after a third of them has left.
`TCP_USER_TIMEOUT` would be one call, but what it does about a closed window depends on the version of Linux. Sending no backup while bytes arrive would
leave a reader with a slow gateway, although another is fast. Withdrawing only when the gap grows failed in simulation, where equal shares keep it constant: the link carried 1.8 times the table.

**Test.** `test_a_slow_but_steady_reader_is_not_cut_off` in `tests/net/test_http.py`, and `tests/client/test_slow_links.py`.
