# N3181: With a new OpenSSL, one reader that hangs up makes a worker cut off its later replies

Status: fixed. Found by a testing model.

**How it showed.** On conda-forge's Python with OpenSSL 3.6.5, a worker's server sent none of 20 large replies whole after one reader had hung up within a body. No wrong bytes were seen. It was shown on the server as a process, and not in a cluster.

**Cause.** [The movers](../chunks-off-the-event-loop.md), which no release has. A failed write leaves its error in the thread's queue of OpenSSL's errors, and Python does not clear it (cpython#148594). Each later write of that thread that merely had to wait failed with it.

**Fix.** The queue is emptied after each failed read or write, and after each step of a handshake. All 20 replies were then whole, in three runs.

**Test.** `test_a_failed_write_leaves_no_error_for_the_threads_other_connections` in `tests/net/test_tls_transport.py`. It plants the error, since Debian's OpenSSL 3.0 leaves none.
