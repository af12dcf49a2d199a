# R33: With TLS, a 16 x 16 job can take minutes if all its spares are frozen and many workers share a core

Status: fixed. Found by the suite, while all traffic between workers used TLS.

**How it showed.** Two jobs of 11 s took some 560 s together, on 300 workers and 32 cores. The tables were right.

**Cause.** A decoder made 256 handshakes on its event loop, and answered nobody meanwhile. So sound workers counted as down, and each of those ended every decoding.
[The design](../tls-between-all-nodes.md) has four attempts that failed.

**Fix.** Pieces are fetched by pyqwest, which shakes hands in threads of its own, and the pool's servers name the curve P-256. The curve alone was not enough:
the first job then had finished no stripe after 45 s. With both, the two jobs took 22 and 19 s on a machine that others were using. That was one run, in which probes went by pyqwest too. [The race](../cheap-bytes-between-workers.md) has the rest.

**Not changed.** A request that is cancelled still costs its connection. A test of that stood for this bug while it was open, and is deleted.

**Test.** `tests/coordinator/test_three_hundred_workers.py` now also runs with `--tls`. `test_a_decoders_handshakes_need_neither_its_event_loop_nor_a_thread_each` in `tests/net/test_bulk.py` shows the cause alone.
